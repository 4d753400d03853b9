#!/bin/busybox sh
# shellcheck shell=dash
# The init process of the test guest. Runs /job once /dev/vda exists.
/bin/busybox --install -s /bin
export PATH=/bin:/usr/bin
mkdir -p /dev /mnt /tmp
mount -t devtmpfs devtmpfs /dev
while read -r module; do insmod "/modules/$module" 2> /dev/null; done < /modules/order
while [ ! -b /dev/vda ]; do sleep 0.1; done
exec sh /job
