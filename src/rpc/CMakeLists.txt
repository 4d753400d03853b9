pkg_check_modules(gcrypt REQUIRED IMPORTED_TARGET GLOBAL libgcrypt)
firn_add_library(rpc firn_runtime OpenSSL::SSL PkgConfig::gcrypt)
