#!/bin/bash
# Builds the release preset with as many jobs as cores and memory allow.
# The arguments are CMake targets; the default is all of them.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly kib_per_job=$((1536 * 1024))
available_kib=$(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo)
job_count=$((available_kib / kib_per_job))
job_count=$((job_count < 1 ? 1 : job_count < $(nproc) ? job_count : $(nproc)))

# Concurrent runs must not write the same build directory.
mkdir -p build
exec 9>build/release.lock
flock 9
cmake --preset release --log-level=WARNING >/dev/null
cmake --build --preset release --parallel "$job_count" --target "${@:-all}"
