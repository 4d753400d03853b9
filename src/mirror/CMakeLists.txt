pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
firn_add_library(mirror firn_agent firn_transfer absl::time PkgConfig::zstd)
