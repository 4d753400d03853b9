# shellcheck shell=dash
# Boots the host's systemd, with Firn's installed files over the host's /usr and an empty /etc.
set -eu
mkdir /host /new
mount -t 9p -o trans=virtio,version=9p2000.L,ro,cache=loose,msize=524288 usr /host
/usr/bin/mke2fs -q -t ext4 -O ^has_journal /dev/vda
mount -t ext4 /dev/vda /new
cd /new
mkdir -p dev etc/systemd/system proc root run srv sys tmp usr var/tmp
for name in bin lib lib64 sbin; do ln -s "usr/$name" "$name"; done
cp -a /extra .
mount -t overlay -o lowerdir=/new/extra/usr:/host overlay usr
echo 0123456789abcdef0123456789abcdef > etc/machine-id
echo 'root:x:0:0::/root:/bin/sh' > etc/passwd
echo 'root:x:0:' > etc/group
cat > etc/systemd/system/job.service <<END
[Unit]
Wants=dbus.service
After=dbus.service
[Service]
ExecStart=/bin/bash /extra/guest_systemd_steps.sh run_steps
StandardOutput=tty
END
for unit in systemd-firstboot.service systemd-udev-trigger.service ldconfig.service; do
  ln -s /dev/null "etc/systemd/system/$unit"
done
exec switch_root /new /usr/lib/systemd/systemd --unit=job.service --show-status=no
