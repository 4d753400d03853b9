find_package(prometheus-cpp REQUIRED GLOBAL)
firn_add_library(monitoring firn_support firn_controller prometheus-cpp::pull)
