find_package(tomlplusplus REQUIRED GLOBAL)
firn_add_library(config firn_support firn_controller firn_mirror firn_storage firn_volume
                 tomlplusplus::tomlplusplus)

# With sanitizers, g++ 12 reports uninitialized values inside <regex>.
set_source_files_properties(etcd_setup.cc PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
