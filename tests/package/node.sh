#!/bin/bash
# Runs at every boot of each machine of run.sh. Files in /shared stand in for scp.
set -euxo pipefail
exec >> "/shared/$HOSTNAME.log" 2>&1
PS4='+ $SECONDS s: '
readonly address=10.0.0.${HOSTNAME#node}

report_failure() {
  touch /shared/failed
  journalctl --no-pager --lines=60 --unit='firn-*' --unit=etcd --unit=systemd-udevd
  systemctl poweroff
}
trap report_failure EXIT

wait_until() {
  set +x
  until "$@"; do
    [[ ! -e /shared/failed ]]
    sleep 1
  done
  set -x
}

install_node() {
  dpkg --install /shared/firn.deb
  if [[ $HOSTNAME == node1 ]]; then
    cd /root
    firn cluster init --etcd 10.0.0.1 --etcd 10.0.0.2 --etcd 10.0.0.3 --set cluster.tls=true
    cp -r firn-etcd /shared
    tar -C /etc -cf /shared/firn.partial firn
    mv /shared/firn.partial /shared/firn.tar
  fi
  wait_until test -e /shared/firn.tar
  tar -C /etc -xf /shared/firn.tar

  cd "/shared/firn-etcd/$address"
  install -D -o etcd -m 600 -t /etc/etcd ca.pem member.pem member.key
  install -m 644 etcd.env /etc/default/etcd
  cd /
  systemctl enable etcd
  systemctl restart --no-block etcd

  sgdisk --largest-new=1 --change-name=1:firn-0 /dev/vdb
  udevadm settle
  cat >> /etc/firn/firn.toml <<END
[controller]
listen = "$address"
[server]
listen = "$address"
disks = ["/dev/disk/by-partlabel/firn-0"]
[agent]
listen = "$address"
END
  firn cluster check-config
  systemctl enable --now firn-controller firn-server firn-agent
}

are_disks_up() {
  [[ $(firn disk list --json | jq 'map(select(.state == "up")) | length') == 3 ]]
}

run_as_qemu() {
  setpriv --reuid=nobody --regid=kvm --clear-groups qemu-io -f raw -c "$1" "$(cat /root/uri)"
}

test_first_boot() {
  systemd-analyze verify firn-{agent,server,controller,libvirt-resume}.service
  /etc/libvirt/hooks/qemu.d/firn guest prepare begin - <<< '<domain/>'
  wait_until are_disks_up
  firn volume create data --size 1G
  firn volume attach data --json | jq -r .uri > /root/uri
  run_as_qemu 'write -P 1 0 8M'
  if setpriv --reuid=nobody --regid=nogroup --clear-groups qemu-img info "$(cat /root/uri)"; then
    exit 1
  fi
  [[ $(stat --format=%U "/proc/$(systemctl show --value --property=MainPID firn-agent)") == firn ]]

  systemctl kill --signal=KILL firn-agent
  wait_until run_as_qemu 'read -P 1 0 8M'
  local pid
  pid=$(systemctl show --value --property=MainPID firn-agent)
  dpkg --install /shared/firn.deb
  [[ $(systemctl show --value --property=MainPID firn-agent) == "$pid" ]]
  systemctl restart firn-agent
  wait_until run_as_qemu 'read -P 1 0 8M'

  # Like a guest that writes until libvirt has shut it down.
  cat > /etc/systemd/system/libvirt-guests.service <<END
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=sleep 3
ExecStop=qemu-io -f raw -c 'write -P 2 8M 32M' '$(cat /root/uri)'
END
  systemctl start libvirt-guests
}

test_second_boot() {
  local order
  order=$(journalctl --boot=-1 --output=cat |
    sed -En 's/^Stopp(ing|ed) (libvirt-guests|firn-agent|firn-server|systemd-networkd)\..*/\2/p' |
    tail -n 8 | uniq | xargs)
  [[ $order == 'libvirt-guests firn-agent firn-server systemd-networkd' ]]
  wait_until are_disks_up
  [[ $(firn volume status data --json | jq -r .state) == detached ]]
  firn volume attach data --json | jq -r .uri > /root/uri
  run_as_qemu 'read -P 1 0 8M'
  run_as_qemu 'read -P 2 8M 32M'
  firn cluster key list
  dpkg --purge firn
  [[ -e /etc/firn/cluster.key && $(systemctl is-active firn-agent) == inactive ]]
}

action=poweroff
if [[ $HOSTNAME != node1 ]]; then
  install_node
  wait_until test -e /shared/passed
elif [[ ! -e /root/uri ]]; then
  install_node
  test_first_boot
  action=reboot
else
  test_second_boot
  touch /shared/passed
fi
trap - EXIT
systemctl "$action"
