pkg_check_modules(libnl REQUIRED IMPORTED_TARGET libnl-genl-3.0)
firn_add_library(mapping firn_bench firn_operations PkgConfig::libnl PkgConfig::systemd)
