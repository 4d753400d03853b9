firn_add_test(mirror firn_mirror)
