#!/bin/bash
# Builds build/release/firn_VERSION-BUILDTIME_ARCHITECTURE.deb, and firn-proxmox beside it.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

scripts/install-dependencies.sh
scripts/build.sh firn
cd build/release
rm -f firn_*.deb firn-proxmox_*.deb
# Each build gets a higher revision, so that apt installs it over the previous one.
cpack -D "CPACK_DEBIAN_PACKAGE_RELEASE=$(date --utc +%Y%m%d%H%M%S)"
