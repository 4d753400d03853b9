#!/bin/bash
# Builds build/release/firn_VERSION_ARCHITECTURE.deb.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

scripts/install-dependencies.sh
scripts/build.sh firn
cd build/release
cpack
