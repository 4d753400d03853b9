if(NOT FIRN_FUZZ)
  return()
endif()

add_subdirectory(support)
add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE firn_fuzz_support firn_volume)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
endforeach()

# Linking firn_cli and firn_bench instead would double the build time of the fuzzers.
set(parser_sources bench/nbd_uri.cc config/config.cc config/settings.cc config/cgroup_limit.cc
                   support/files.cc)
list(TRANSFORM parser_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
target_sources(user_text_fuzzer PRIVATE ${parser_sources})
target_link_libraries(user_text_fuzzer PRIVATE tomlplusplus::tomlplusplus)
target_sources(metadata_record_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/controller/metadata_backup.cc)
target_link_libraries(backup_stream_fuzzer PRIVATE firn_transfer)
