#!/bin/bash
# Installs a Firn package on three emulated Debian 12 machines with systemd, as docs/install.md
# describes, and runs node.sh on each. Needs root, mmdebstrap, iproute2 and qemu-system-x86.
#
# Usage: tests/package/run.sh PACKAGE.deb WORK_DIRECTORY
# WORK_DIRECTORY keeps the base image for the next run, and the output in shared/node*.log.
set -euo pipefail
package=$(realpath "$1")
script_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
mkdir -p "$2"
cd "$2"

build_image() {
  local dependencies
  dependencies=$(dpkg-deb --field "$package" Depends | sed -E 's/ \([^)]*\)//g; s/ \|[^,]*//g')
  rm -rf root
  cat /etc/apt/sources.list.d/*.sources > sources
  mmdebstrap --variant=apt --include="$dependencies,linux-image-amd64,systemd-sysv,dbus,udev" \
    --include=etcd-server,gdisk,jq,qemu-utils,man-db bookworm root sources
  cat > root/etc/systemd/system/node.service <<'END'
[Unit]
After=multi-user.target
[Service]
ExecStart=/bin/bash /shared/node.sh
[Install]
WantedBy=multi-user.target
END
  systemctl --root=root enable node.service systemd-networkd.service
  echo 'shared /shared 9p trans=virtio,version=9p2000.L 0 0' > root/etc/fstab
  echo '/dev/vda / ext4 defaults 0 0' >> root/etc/fstab
  for index in 1 2 3; do
    printf '[Match]\nMACAddress=52:54:00:00:00:0%s\n[Network]\nAddress=10.0.0.%s/24\n' \
      "$index" "$index" > "root/etc/systemd/network/node$index.network"
  done
  rm -f root/etc/hostname
  cp root/boot/vmlinuz-* vmlinuz
  cp root/boot/initrd.img-* initrd.img
  mkfs.ext4 -q -d root base.partial 3G
  mv base.partial base.img
  rm -rf root
}

run_nodes() {
  ip link set lo up
  for index in 1 2 3; do
    qemu-img create -q -f qcow2 -F raw -b base.img "root$index.qcow2"
    qemu-img create -q -f qcow2 "disk$index.qcow2" 2G
    timeout 1200 qemu-system-x86_64 -accel tcg -cpu Westmere -smp 2 -m 1536M -nodefaults \
      -display none -serial "file:console$index.log" -kernel vmlinuz -initrd initrd.img \
      -append "root=/dev/vda rw console=ttyS0 mitigations=off systemd.hostname=node$index" \
      -drive "file=root$index.qcow2,if=virtio" -drive "file=disk$index.qcow2,if=virtio" \
      -netdev socket,id=network,mcast=230.0.0.1:1234,localaddr=127.0.0.1 \
      -device "virtio-net-pci,netdev=network,mac=52:54:00:00:00:0$index" \
      -virtfs local,path=shared,mount_tag=shared,security_model=mapped-file &
  done
  wait
}

[[ -e base.img ]] || build_image
rm -rf shared
mkdir shared
cp "$package" shared/firn.deb
cp "$script_directory/node.sh" shared
export -f run_nodes
unshare --net bash -euc run_nodes
rm root?.qcow2 disk?.qcow2
tail -n 5 shared/node?.log
[[ -e shared/passed && ! -e shared/failed ]]
echo PASS
