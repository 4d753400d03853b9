#!/bin/bash
# Uses mapped volumes under systemd, and shuts the guest down. Prints "RESULT passed" last.
# The first argument names the function to run.
set -euo pipefail
trap 'journalctl --no-pager --lines=40; echo "RESULT failed at line $LINENO"' ERR
set -o errtrace
readonly cluster_config=/var/cluster/firn.toml
readonly repeat_script=/extra/guest_repeat_unconfirmed.sh

wait_until() {
  until "$@"; do sleep 1; done
}

start_cluster() {
  wait_until firn dev up --dir /var/cluster --servers 3 --disks-per-server 1 --disk-size 512M --agents 1
  install -o firn -m 600 /var/cluster/cluster.key /etc/firn
  sed '/^\[agent\]/,/^$/d' $cluster_config > /etc/firn/firn.toml
  printf '[agent]\nname = "host"\nthreads = 1\n' >> /etc/firn/firn.toml
}

# Runs after the agent has stopped.
check_volume() {
  export FIRN_CONFIG=$cluster_config
  nbdcopy "$(sh $repeat_script firn volume attach data --force --json | jq --raw-output .uri)" /var/data.img
  [[ $(dumpe2fs -h /var/data.img) != *needs_recovery* ]]
  for name in application guest; do
    [[ $(debugfs -R "cat /$name" /var/data.img) == stopped ]]
  done
  echo "RESULT passed"
}

# The arguments are the name, the lines of the section [Unit], and those of [Service].
start_service() {
  printf '[Unit]\n%b\n[Service]\nType=oneshot\nRemainAfterExit=yes\nStandardOutput=tty\n%b\n' \
    "$2" "$3" > "/etc/systemd/system/$1.service"
  systemctl start "$1"
}

run_steps() {
  # The agent is ordered after a unit of this name.
  start_service etcd '' "ExecStart=bash $0 start_cluster\nExecStop=bash $0 check_volume\nTimeoutSec=infinity"
  systemctl start firn-agent
  wait_until firn volume create data --size 32M > /dev/null
  wait_until firn volume create guest --size 32M > /dev/null

  echo "STEP the mapper outlives the unit of its caller"
  systemd-run --wait sh $repeat_script firn volume map data
  grep -qx firn-map /proc/[0-9]*/comm

  echo "STEP a partition of a guest is no disk"
  local device
  device=$(sh $repeat_script firn volume map guest)
  sgdisk --largest-new=1 --change-name=1:firn-0 "$device"
  udevadm trigger --settle "${device}p1"
  udevadm info "${device}p1" | grep ID_PART_ENTRY_NAME=firn-0
  [[ $(stat --format=%U "${device}p1") == root && ! -e /dev/disk/by-partlabel/firn-0 ]]
  sgdisk --largest-new=1 --change-name=1:firn-0 /dev/vdb
  udevadm trigger --settle /dev/vdb1
  [[ $(stat --dereference --format=%U /dev/disk/by-partlabel/firn-0) == firn ]]

  echo "STEP start of the agent during a freeze"
  mkfs.ext4 -q /dev/nbd0
  mkdir /srv/my-data
  mount /dev/nbd0 /srv/my-data
  echo content > /srv/my-data/file
  systemctl stop firn-agent
  fsfreeze --freeze /srv/my-data &
  sleep 2
  systemctl restart firn-holder
  systemctl start firn-agent
  wait $!
  fsfreeze --unfreeze /srv/my-data

  echo "STEP shutdown"
  local stop_commands='ExecStop=sleep 10\nExecStop=sh -c "echo stopped > /srv/my-data/NAME"'
  start_service application RequiresMountsFor=/srv/my-data "${stop_commands/NAME/application}"
  stop_commands=${stop_commands/10/3}
  start_service pve-guests '' "${stop_commands/NAME/guest}"
  [[ $(systemctl show --property=After pve-guests) == *firn-agent.service* ]]
  systemctl poweroff
}

"$1"
