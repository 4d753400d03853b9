# shellcheck shell=dash
# Runs the functions that the kernel's argument `scenarios` lists. Prints "RESULT passed" last.
# shellcheck source=/dev/null
. /extra/guest_cluster.sh

expect_within() {
  timeout -s KILL "$@" &
  process_id=$!
  # A process that waits for the device ignores signals.
  for _ in $(seq "$1"); do [ ! -e "/proc/$process_id/exe" ] || sleep 1; done
  expect_failure test -e "/proc/$process_id/exe"
  wait $process_id
}

has_no_mapper() {
  ! pidof firn-map > /dev/null
}

lose_attachment_of_closed_device() {
  read_device
  firn volume create other --size 32M
  firn dev fault power-loss agent0
  firn dev fault restart agent0
  wait_until has_no_mapper
  test "$(firn volume map other)" != "$device"
  expect_failure read_device
  expect_failure dd if=/dev/zero of="$device" bs=4096 count=1 oflag=direct
  firn volume unmap other
}

# The first open scans the partitions, and excludes other opens meanwhile.
lose_attachment_during_first_open() {
  firn dev fault power-loss agent0
  expect_failure read_device &
  reader_id=$!
  sleep 2
  firn dev fault restart agent0
  expect_within 120 sh /extra/guest_repeat_unconfirmed.sh firn volume map "$volume"
  wait $reader_id
}

unmap_device_with_indirect_users() {
  sgdisk --largest-new=1 "$device"
  cp -a "$device" /dev/alias
  for path in "${device}p1" /dev/alias; do
    exec 3< "$path"
    expect_failure firn volume unmap "$volume"
    exec 3<&-
  done
  losetup /dev/loop0 "$device"
  expect_failure firn volume unmap "$volume"
  losetup -d /dev/loop0
  # Only the kernel knows of this user.
  cp -a "${device}p1" /dev/partition
  losetup /dev/loop1 /dev/partition
  rm /dev/partition
  expect_failure firn volume unmap "$volume"
  losetup -d /dev/loop1
}

format_partition_of_mapped_volume() {
  firn volume create guest --size 1G
  guest_device=$(firn volume map guest)
  sgdisk --largest-new=1 --change-name=1:firn-0 "$guest_device"
  expect_failure firn disk add server0 "${guest_device}p1" --name extra 2> /tmp/error
  grep "partition of a virtual device" /tmp/error
  cmp -n 1048576 "${guest_device}p1" /dev/zero
  firn volume unmap guest
}

empty_etcd() {
  read_device
  firn dev fault kill controller0
  firn dev fault kill agent0
  firn dev fault kill etcd0
  mv /tmp/cluster/etcd0 /tmp/etcd0
  read_device &
  reader_id=$!
  firn dev fault restart etcd0
  # The kernel replaces the connection after 5 s, and a handshake with the holder takes 15 s.
  sleep 25
  firn dev fault kill etcd0
  rm -r /tmp/cluster/etcd0
  mv /tmp/etcd0 /tmp/cluster/etcd0
  wait_until firn dev up --dir /tmp/cluster
  wait $reader_id
}

revive_device_while_export_is_in_use() {
  read_device
  killall -KILL firn-map
  firn dev fault kill agent0
  firn dev fault restart agent0
  uri=$(firn volume attach "$volume" --json | sed -n 's/.*"uri": "\(.*\)".*/\1/p')
  # It keeps the only connection while the pipe is full.
  mkfifo /tmp/pipe
  nbdcopy "$uri" - > /tmp/pipe &
  exec 3< /tmp/pipe
  dd bs=1 count=1 of=/dev/null <&3
  test "$(firn volume map "$volume" 3<&-)" = "$device"
  exec 3<&-
  expect_within 120 dd if="$device" of=/dev/null bs=4096 count=1 iflag=direct
}

resize_busy_device() {
  (until [ -e /tmp/stop ]; do dd if="$device" of=/dev/null bs=4k count=500 iflag=direct 2> /dev/null; done) &
  reader_id=$!
  sleep 1
  firn volume resize "$volume" --size 48M --reconnect
  expect_within 120 sh -c "until grep -qx 98304 /sys/block/${device#/dev/}/size; do sleep 1; done"
  expect_within 120 dd if="$device" of=/dev/null bs=4096 count=1 skip=10000 iflag=direct
  touch /tmp/stop
  wait $reader_id
}

wait_until firn dev up --dir /tmp/cluster --servers 3 --disks-per-server 1 --disk-size 512M --agents 1
# shellcheck disable=SC2154
for scenario in $(echo "$scenarios" | tr , ' '); do
  echo "STEP $scenario"
  volume=$(echo "$scenario" | tr _ -)
  wait_until firn volume create "$volume" --size 32M > /dev/null
  device=$(firn volume map "$volume")
  "$scenario"
  firn volume unmap "$volume"
  wait_until has_no_devices
done
echo "RESULT passed"
reboot -f
