firn_add_library(rpc firn_runtime OpenSSL::SSL)
