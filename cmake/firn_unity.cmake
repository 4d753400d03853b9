# Unity builds, which the instrumented presets use. Most of a file's compile time goes to headers
# and their templates, so a group of files compiles about three times as fast as its members.

set(FIRN_UNITY_GROUP_SIZE_MAX 12)

# Sets `output` to the unqualified names that `source` declares at namespace scope. Relies on
# clang-format, which starts only such declarations in the first column.
function(firn_list_local_names source output)
  file(READ ${source} text)
  string(REGEX REPLACE "[][;]" "=" text "${text}") # These characters delimit CMake lists.
  string(REGEX MATCHALL "\n[A-Za-z][^\n]*" lines "${text}")
  set(names)
  foreach(line IN LISTS lines)
    if(line MATCHES "^\n(namespace|template|static_assert|using [A-Za-z_]+::)")
      continue()
    elseif(line MATCHES "^\n(struct|class|enum class) ([A-Za-z0-9_]+) "
           OR line MATCHES "^\n([^(={]*[ *&])([A-Za-z0-9_]+) ?[(={]")
      list(APPEND names ${CMAKE_MATCH_2})
    endif()
  endforeach()
  set(${output} ${names} PARENT_SCOPE)
endfunction()

# A source that declares one of these constants itself would make it ambiguous for its group.
file(GLOB_RECURSE headers ${PROJECT_SOURCE_DIR}/src/*.h ${PROJECT_SOURCE_DIR}/tests/*.h)
set(FIRN_HEADER_CONSTANTS)
foreach(header IN LISTS headers)
  firn_list_local_names(${header} names)
  list(FILTER names INCLUDE REGEX "^k[A-Z]")
  list(APPEND FIRN_HEADER_CONSTANTS ${names})
endforeach()

# Puts each source of `target` into the first group that has room and declares none of its names,
# so that names in anonymous namespaces need not be unique.
function(firn_assign_unity_groups target)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    firn_list_local_names(${source} names)
    list(JOIN names "|" pattern)
    if(";${FIRN_HEADER_CONSTANTS};" MATCHES ";(${pattern});")
      continue()
    endif()
    set(index 0)
    while(TRUE)
      set(conflicting_names ${group_${index}_names})
      list(FILTER conflicting_names INCLUDE REGEX "^(${pattern})$")
      list(LENGTH group_${index}_sources size)
      if(NOT conflicting_names AND size LESS FIRN_UNITY_GROUP_SIZE_MAX)
        break()
      endif()
      math(EXPR index "${index} + 1")
    endwhile()
    list(APPEND group_${index}_names ${names})
    list(APPEND group_${index}_sources ${source})
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${index})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  # The groups depend on the contents of the sources.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sources})
  # g++ takes every included file for a header, in which such a type would be a defect.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()
