#!/bin/bash
# Installs, builds, and runs the unit, simulation, integration and fault tests.
# The arguments are passed to pytest.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

scripts/install-dependencies.sh --tests
scripts/build.sh

core_count=$(nproc)
ctest --test-dir build/release --output-on-failure --parallel "$core_count"

# Each pytest worker runs a whole cluster under load. More than three saturate one device.
readonly cores_per_worker=4 worker_count_max=3
worker_count=$(((core_count + cores_per_worker - 1) / cores_per_worker))
worker_count=$((worker_count < worker_count_max ? worker_count : worker_count_max))
exit_status=0
/usr/bin/python3 -m pytest tests/integration tests/fault --numprocesses "$worker_count" "$@" ||
  exit_status=$?
# These tests mostly wait. Status 5 means that the arguments select none of them.
/usr/bin/python3 -m pytest tests/regression --numprocesses $(((core_count + 3) / 4 + 1)) "$@" ||
  (($? == 5)) || exit_status=1
exit "$exit_status"
