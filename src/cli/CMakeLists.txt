firn_add_library(cli firn_api firn_dev firn_mapping CLI11::CLI11)

add_executable(firn main.cc)
target_link_libraries(firn PRIVATE firn_cli)
if(NOT FIRN_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(firn PRIVATE PkgConfig::jemalloc)
endif()
install(TARGETS firn)
