#!/bin/bash
# Fails if a translation unit has a co_await expression that g++ 12 miscompiles.
#
# Usage: tests/compiler/check_coroutines.sh BUILD_DIRECTORY JOB_COUNT [SOURCE...]
# BUILD_DIRECTORY is that of a Clang preset. The default for SOURCE is all of its translation units.
set -euo pipefail

readonly build_directory=$1 job_count=$2
shift 2
path_prefix=$(dirname "${BASH_SOURCE[0]}")/miscompiled_coroutines
readonly query=(clang-query-19 -f "$path_prefix.query" --extra-arg=-w)

# The query must match exactly the marked examples.
diff <(grep -n '// miscompiled$' "$path_prefix.cc" | cut -d: -f1) \
  <("${query[@]}" "$path_prefix.cc" -- -std=c++20 | grep '"miscompiled" binds' | cut -d: -f2 | sort -nu)

if (($# == 0)); then
  mapfile -t sources < <(jq --raw-output '.[].file' "$build_directory/compile_commands.json")
  set -- "${sources[@]}"
fi
printf '%s\n' "$@" | xargs -d '\n' -n 1 -P "$job_count" "${query[@]}" -p "$build_directory" 2>&1 |
  awk '$0 != "0 matches." { print; has_failed = 1 } END { exit has_failed }'
