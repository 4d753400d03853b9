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

stop_process() {
  kill -STOP "$1"
  wait_until grep -q "State:.T" "/proc/$1/status"
}

has_short_request_timeout() {
  grep -x 5000 "/sys/block/${device#/dev/}/queue/io_timeout"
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

get_status_field() {
  firn volume status "$volume" --json | sed -n "s/.*\"$1\": *\"\([0-9a-f]*\)\".*/\1/p" | head -n 1
}

map_on_destination_of_failed_migration() {
  sed s/agent0/agent1/g "$FIRN_CONFIG" > /tmp/cluster/destination.toml
  firn volume attach "$volume" --agent agent1 --migrate-from "$(get_status_field attachment_id)"
  firn --config /tmp/cluster/destination.toml volume map "$volume" 2>&1 | grep "name it with --guest"
  firn volume detach "$volume" --attachment "$(get_status_field incoming_attachment_id)"
  dd if=/dev/zero of="$device" bs=4096 count=1 oflag=direct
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

unmap_device_without_descriptor() {
  mkfifo /tmp/holder-input /tmp/holder-output
  hold_memory_mapping "$device" < /tmp/holder-input > /tmp/holder-output &
  holder_id=$!
  exec 3> /tmp/holder-input
  read -r _ < /tmp/holder-output
  expect_failure firn volume unmap "$volume" 2> /tmp/error
  grep "open in process $holder_id" /tmp/error
  exec 3>&-
  wait $holder_id
  # Only the kernel knows of this user.
  cp -a "$device" /dev/whole
  losetup /dev/loop0 /dev/whole
  rm /dev/whole
  expect_failure firn volume unmap "$volume"
  # The refusal has not left the device to be disconnected at this last close.
  losetup -d /dev/loop0
  test "$(dd if="$device" bs=4096 count=1 iflag=direct | head -c 7)" = written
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

# A request keeps the timeout with which it was issued, and is repeated only after it.
crash_agent_before_growth() {
  reader_ids=
  for _ in 1 2 3 4; do
    (until [ -e /tmp/stop-readers ]; do dd if="$device" of=/dev/null bs=64k count=500 iflag=direct 2> /dev/null; done) &
    reader_ids="$reader_ids $!"
  done
  sleep 1
  firn volume resize "$volume" --size 48M --reconnect
  sleep 1
  # A crash within the kernel's resize would fail the requests. That call has a longer timeout.
  mapper_id=$(pidof firn-map)
  stop_process "$mapper_id"
  if ! has_short_request_timeout; then
    kill -CONT "$mapper_id"
    sleep 0.2
    stop_process "$mapper_id"
  fi
  firn dev fault kill agent0
  has_short_request_timeout
  kill -CONT "$mapper_id"
  firn dev fault restart agent0
  touch /tmp/stop-readers
  for reader_id in $reader_ids; do wait "$reader_id"; done
  expect_within 120 sh -c "until grep -qx 98304 /sys/block/${device#/dev/}/size; do sleep 1; done"
}

wait_until firn dev up --dir /tmp/cluster --servers 3 --disks-per-server 1 --disk-size 512M --agents 2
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
