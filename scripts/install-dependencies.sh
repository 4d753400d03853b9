#!/bin/bash
# Installs the Debian 12 packages that build and run Firn. --tests adds those of the tests and linters,
# and --benchmarks those of bench/.
set -euo pipefail

packages=(
  cmake g++ ninja-build pkg-config
  libabsl-dev libboost-dev libcli11-dev libcurl4-openssl-dev libfmt-dev libgmock-dev libgtest-dev
  libisal-dev libjemalloc-dev libnbd-dev libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev
  dpkg-dev file libsystemd-dev nlohmann-json3-dev
  libgcrypt20-dev libmicrohttpd-dev libnl-genl-3-dev libprotozero-dev libzstd-dev prometheus-cpp-dev
  etcd-server jq python3-libvirt qemu-utils
)
test_packages=(
  busybox-static cpio e2fsprogs etcd-client fio fuse3 kmod libnbd-bin nbdkit openssl qemu-system-x86
  curl libopenapi-client-perl libio-socket-ssl-perl libvirt-clients libvirt-daemon-system prometheus sqlite3
  python3-cryptography python3-libnbd python3-markdown-it python3-numpy
  dbus gdisk python3-pytest python3-pytest-xdist udev
  ccache clang-19 clang-format-19 clang-tidy-19 flake8 libclang-rt-19-dev mold mypy shellcheck spin
)
benchmark_packages=(
  ceph-common ceph-mgr ceph-mon ceph-osd e2fsprogs fio fuse3 libnbd-bin nbdkit postgresql-15
  python3-libnbd python3-matplotlib qemu-block-extra qemu-system-common
)

case "$*" in
  "") ;;
  --tests) packages+=("${test_packages[@]}") ;;
  --benchmarks) packages+=("${benchmark_packages[@]}") ;;
  *)
    echo "usage: $0 [--tests | --benchmarks]" >&2
    exit 2
    ;;
esac

if ! command -v apt-get >/dev/null; then
  echo "$0 needs Debian 12. Elsewhere, install the equivalents of: ${packages[*]}" >&2
  exit 1
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "sudo is not installed. Run $0 as root, then repeat your command." >&2
    exit 1
  fi
}

echo "Installing ${missing_packages[*]}" >&2
run_as_root apt-get update
run_as_root env DEBIAN_FRONTEND=noninteractive \
  apt-get install --yes --no-install-recommends "${missing_packages[@]}"

# Debian starts a system-wide etcd on installation. A development cluster runs its own.
if [[ " ${missing_packages[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
  run_as_root systemctl disable --now etcd.service
  echo "Disabled the new etcd service. 'systemctl enable --now etcd' starts it for production." >&2
fi
if [[ " ${missing_packages[*]} " == *" prometheus "* && -d /run/systemd/system ]]; then
  run_as_root systemctl disable --now prometheus.service
fi
