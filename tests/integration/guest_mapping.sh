# shellcheck shell=dash
# Runs a development cluster, and uses its volume as a block device. Prints "RESULT passed" last.
# shellcheck source=/dev/null
. /extra/guest_cluster.sh

echo "STEP map"
firn dev up --dir /tmp/cluster --servers 3 --disks-per-server 1 --disk-size 512M --agents 1
firn volume create data --size 32M
device=$(firn volume map data)
test "$(firn volume map data)" = "$device"
/usr/bin/mke2fs -q -t ext4 "$device"
mount -t ext4 "$device" /mnt
dd if=/dev/urandom of=/tmp/content bs=1M count=2
cp /tmp/content /mnt/first
sync
expect_failure firn volume unmap data

echo "STEP restart of the agent during a write"
# This only fills the page cache, but would wait for a journal commit if the agent were paused.
cp /tmp/content /mnt/second
firn dev fault pause agent0
sync &
sleep 1
firn dev fault kill agent0
firn dev fault restart agent0
wait

echo "STEP resize"
firn volume resize data --size 48M --reconnect
firn volume map data
test "$(blockdev --getsize64 "$device")" = 50331648

echo "STEP idleness for longer than the handshake's timeout, without the mapper"
killall -KILL firn-map
sleep 17
firn volume status data --json | grep -q '"connection_count": 1,'

echo "STEP restart of the mapper"
firn dev fault kill agent0
firn dev fault restart agent0
test "$(firn volume map data)" = "$device"
read_device

echo "STEP snapshot"
firn snapshot create data@saved
snapshot_device=$(firn volume map data@saved)
test "$(blockdev --getro "$snapshot_device")" = 1
sleep 600 3< "$snapshot_device" &
expect_failure firn volume unmap data@saved
kill $!
firn volume unmap data@saved

echo "STEP power loss of the agent"
firn volume sync data
firn dev fault power-loss agent0
firn dev fault restart agent0
expect_failure read_device
new_device=$(firn volume map data)
test "$new_device" != "$device"
expect_failure read_device
umount /mnt
device=$new_device
mount -t ext4 "$device" /mnt
cmp /tmp/content /mnt/first
cmp /tmp/content /mnt/second
umount /mnt
/usr/bin/e2fsck -f -n "$device"

echo "STEP power loss of the agent, without the mapper"
firn volume sync data
killall -KILL firn-map
firn dev fault power-loss agent0
firn dev fault restart agent0
new_device=$(firn volume map data)
test "$new_device" != "$device"
expect_failure read_device
device=$new_device

echo "STEP discard and unmap"
blkdiscard "$device"
firn volume unmap data
wait_until has_no_devices
firn volume status data --json | tee /tmp/status | grep -q '"state": "detached"'
grep -q '"live_bytes": 0,' /tmp/status
echo "RESULT passed"
reboot -f
