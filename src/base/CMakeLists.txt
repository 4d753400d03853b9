find_package(absl REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
firn_add_library(base absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
                 absl::int128 absl::strings fmt::fmt spdlog::spdlog PkgConfig::isal Threads::Threads)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS FIRN_VERSION="${PROJECT_VERSION}")
