#!/bin/bash
# Runs a command with QEMU 10 and libvirt 11 from Debian 12's backports. Needs root privileges.
# The packages are unpacked in build/backports and overlaid on /usr in a private mount namespace,
# so the installed versions stay in use everywhere else.
#
# Usage: scripts/with-backports.sh COMMAND [ARGUMENT...]
set -euo pipefail

readonly packages=(libvirt-clients libvirt-daemon libvirt-daemon-driver-qemu qemu-system-x86 qemu-utils)
# An overlay would keep the installed modules, which the new versions fail to load.
readonly module_directories=(/usr/lib/x86_64-linux-gnu/{libvirt,qemu})
directory=$(realpath -m "$(dirname "${BASH_SOURCE[0]}")/../build/backports")
readonly directory

unpack_packages() {
  local apt_directory=$directory/apt path
  rm -rf "$apt_directory"
  mkdir -p "$apt_directory"/{archives,lists}/partial
  echo "deb http://deb.debian.org/debian bookworm-backports main" |
    cat - <(echo "deb http://deb.debian.org/debian bookworm main") >"$apt_directory/sources.list"
  local apt_command=(
    apt-get --quiet=2 -o Debug::NoLocking=true -o APT::Sandbox::User=root -o Dir::Cache="$apt_directory"
    -o Dir::State::Lists="$apt_directory/lists"
    -o Dir::Etc::SourceList="$apt_directory/sources.list" -o Dir::Etc::SourceParts=-
  )
  "${apt_command[@]}" update --error-on=any
  "${apt_command[@]}" install --download-only --reinstall --no-install-recommends \
    "${packages[@]/%//bookworm-backports}"
  for path in "$apt_directory"/archives/*.deb; do
    dpkg --extract "$path" "$apt_directory/root"
  done
  mv "$apt_directory/root/usr" "$directory/usr"
  rm -r "$apt_directory"
}

if (($# == 0)); then
  echo "usage: $0 COMMAND [ARGUMENT...]" >&2
  exit 2
fi

mkdir -p "$directory"
(
  flock 9
  [[ -d $directory/usr ]] || unpack_packages
) 9>"$directory/lock"

# shellcheck disable=SC2016  # The inner shell expands the variables.
exec unshare --mount bash -euc '
  mount -t overlay -o "lowerdir=$0/usr:/usr" overlay /usr
  for path in $1; do
    mount --bind "$0$path" "$path"
  done
  exec "${@:2}"' "$directory" "${module_directories[*]}" "$@"
