# shellcheck shell=dash disable=SC2154  # The job sets $device.
# Prepares the guest for a development cluster, for a job of test_mapping.py.
set -eu
trap 'echo "RESULT failed"; tail -n 20 /tmp/cluster/logs/agent0.log; reboot -f' EXIT
mkdir -p /proc /sys /dev/shm
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t tmpfs tmpfs /dev/shm
/usr/bin/mke2fs -q -t ext4 -O ^has_journal /dev/vda
mount -t ext4 /dev/vda /tmp
ip link set lo up
export FIRN_CONFIG=/tmp/cluster/firn.toml

firn() {
  sh /extra/guest_repeat_unconfirmed.sh firn "$@"
}

expect_failure() {
  if "$@"; then
    echo "unexpected success: $*"
    exit 1
  fi
}

wait_until() {
  until "$@"; do sleep 0.2; done
}

has_no_devices() {
  ! ls /sys/block/nbd*/backend > /dev/null 2>&1
}

read_device() {
  dd if="$device" of=/dev/null bs=4096 count=1 iflag=direct
}
