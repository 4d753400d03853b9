find_package(CLI11 REQUIRED GLOBAL)
find_package(tomlplusplus REQUIRED GLOBAL)
find_package(prometheus-cpp REQUIRED GLOBAL)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
firn_add_library(cli firn_agent firn_bench firn_controller firn_storage firn_transfer CLI11::CLI11
                 prometheus-cpp::pull tomlplusplus::tomlplusplus PkgConfig::systemd)

add_executable(firn main.cc)
target_link_libraries(firn PRIVATE firn_cli)
if(NOT FIRN_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(firn PRIVATE PkgConfig::jemalloc)
endif()
install(TARGETS firn)

# With sanitizers, g++ 12 reports uninitialized values inside <regex>.
set_source_files_properties(config/etcd_setup.cc PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
