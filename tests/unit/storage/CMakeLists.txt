firn_add_test(storage firn_storage firn_simulator SHARDS 6)
