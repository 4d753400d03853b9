// Expected failures of the bugs that the README and docs/known-issues.md list.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string_view>

namespace firn::sim {

// Calls `check_promise`, which must report at least one failure, and marks the test as skipped.
// The setup belongs outside of it, so that a failure there still fails the test.
// Without `is_strict`, for a bug that only some random draws show, it may also report none.
template <typename Function>
void expect_known_bug(std::string_view bug_id, Function check_promise, bool is_strict = true) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check_promise();
  }
  if (failures.size() == 0 && !is_strict) {
    return;
  }
  ASSERT_GT(failures.size(), 0) << "known issue " << bug_id << " no longer shows";
  GTEST_SKIP() << "known issue " << bug_id << ": " << failures.GetTestPartResult(0).message();
}

}  // namespace firn::sim
