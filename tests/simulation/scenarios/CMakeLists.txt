firn_add_test(scenario firn_simulated_cluster SHARDS 24)
