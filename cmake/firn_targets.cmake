if(CMAKE_UNITY_BUILD)
  include(${CMAKE_CURRENT_LIST_DIR}/firn_unity.cmake)
endif()

# Makes `target` parse the headers that its sources share only once.
function(firn_share_headers target)
  if(CMAKE_UNITY_BUILD)
    firn_assign_unity_groups(${target})
  elseif(target STREQUAL firn_base)
    target_precompile_headers(firn_base PRIVATE
      <algorithm> <chrono> <coroutine> <deque> <expected> <functional> <map> <memory> <optional>
      <set> <span> <string> <vector> <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
      <absl/container/inlined_vector.h> <fmt/format.h> <spdlog/spdlog.h>)
  else()
    target_precompile_headers(${target} REUSE_FROM firn_base)
  endif()
endfunction()

# Defines the static library firn_<name> from the sources below the current directory.
# The remaining arguments are its public dependencies.
function(firn_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
  add_library(firn_${name} STATIC ${sources})
  target_include_directories(firn_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(firn_${name} PUBLIC ${ARGN})
  firn_share_headers(firn_${name})
endfunction()

# Defines the GoogleTest executable <name>_test from the sources below the current directory.
# With SHARDS N, ctest divides its tests among N processes. The other arguments are its dependencies.
function(firn_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" SHARDS "")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock
                        GTest::gtest_main)
  firn_share_headers(${name}_test)
  if(NOT test_SHARDS)
    add_test(NAME ${name}_test COMMAND ${name}_test)
    return()
  endif()
  math(EXPR last_index "${test_SHARDS} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
    set_tests_properties(${name}_test_${index} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${test_SHARDS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
