find_package(CLI11 REQUIRED)
firn_add_library(random_simulation firn_simulated_cluster)
add_executable(firn_simulate main.cc)
target_link_libraries(firn_simulate PRIVATE firn_random_simulation CLI11::CLI11)
if(NOT FIRN_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(firn_simulate PRIVATE PkgConfig::jemalloc)
endif()
add_test(NAME simulate_quick COMMAND firn_simulate --seeds 100 --jobs 2)
# A volume that stays above its space bound without victims (journal/cleaner-backpressure.md).
add_test(NAME simulate_space_bound COMMAND firn_simulate --seed 1090335066)
add_test(NAME simulate_default_extents COMMAND firn_simulate --seed 1000000000000 --seeds 60 --jobs 2)
# New disks that have joined a maintenance (journal/bugs/N271-simulated-maintenance-never-ends.md).
add_test(NAME simulate_joined_maintenance COMMAND firn_simulate --seed 2270003502)
# A source that resumes after its handover (journal/bugs/N720-source-resumes-after-handover.md).
add_test(NAME simulate_resumed_source COMMAND firn_simulate --seed 308)
# Appends without credit at disks that have just slowed down (journal/bugs/N1102-burst-after-idle-slowdown.md).
add_test(NAME simulate_idle_slowdown COMMAND firn_simulate --only-slow-disks --seed 990374)
# A hundred volumes on disks whose latency has just risen (journal/bugs/N701-slow-member-rejoins.md).
add_test(NAME simulate_risen_latency COMMAND firn_simulate --only-slow-disks --seed 14410092)
# Credit behind an entry without it (journal/bugs/N1387-credit-behind-an-uncredited-entry.md).
add_test(NAME simulate_uncredited_predecessor COMMAND firn_simulate --only-slow-disks --seed 4520)
# Read faults that a disk still reports after its restart.
add_test(NAME simulate_stored_read_faults COMMAND firn_simulate --seed 424363)
# An unfinished clone without columns (journal/bugs/N1382-advice-for-an-unfinished-clone.md).
add_test(NAME simulate_unfinished_clone COMMAND firn_simulate --seed 4341)
