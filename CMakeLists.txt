cmake_minimum_required(VERSION 3.25)
project(firn VERSION 0.2.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -fno-omit-frame-pointer")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# The SLP vectorizer of g++ 12 can use a value before its definition in a coroutine.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)

set(FIRN_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
if(FIRN_SANITIZERS)
  add_compile_options(-fsanitize=${FIRN_SANITIZERS} -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${FIRN_SANITIZERS})
endif()

option(FIRN_FUZZ "Build the libFuzzer targets in tests/fuzz; requires Clang" OFF)
if(FIRN_FUZZ)
  # Clang reports a capture that appears only in an empty pack expansion as unused, and a function
  # that std::stable_sort of libstdc++ 12 calls as deprecated.
  add_compile_options(-O1 -fsanitize=fuzzer-no-link -Wno-unused-lambda-capture
                      -Wno-deprecated-declarations)
  add_link_options(-fsanitize=fuzzer-no-link)
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
include(cmake/firn_targets.cmake)
enable_testing()

# Layers, lowest first. A layer imports only layers that precede it.
foreach(directory
    src/base src/runtime src/format src/rpc src/metadata src/client src/frontend src/volume
    src/storage src/controller src/agent src/transfer src/mirror src/bench src/support
    src/config src/operations src/mapping src/api src/monitoring src/saved_metadata src/daemon
    src/dev src/cli
    bench/synthetic_map tests/simulation tests/unit tests/fuzz packaging)
  add_subdirectory(${directory})
endforeach()
