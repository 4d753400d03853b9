#!/bin/bash
# Installs, builds, and runs the unit, simulation, integration and fault tests.
# The arguments are passed to pytest.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

scripts/install-dependencies.sh --tests
scripts/build.sh

core_count=$(nproc)
exit_status=0
ctest --test-dir build/release --output-on-failure --parallel "$core_count" || exit_status=$?

# Each worker runs a whole cluster, most of them on tmpfs, and waits for much of its time.
/usr/bin/python3 -m pytest tests/fault tests/integration tests/regression \
  --numprocesses $(((core_count + 1) / 2)) --dist loadgroup "$@" || exit_status=$?
exit "$exit_status"
