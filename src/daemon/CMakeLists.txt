firn_add_library(daemon firn_operations firn_monitoring PkgConfig::systemd)
