firn_add_library(dev firn_daemon)
