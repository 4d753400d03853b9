#!/bin/bash
# Before the load: mkdir /tmp/firn-kernel-times. Afterwards this prints ns per 4 KiB block.
cat /tmp/firn-kernel-times/* | awk '$4 > 0 {k = $1 " " $2; n[k] += $3; b[k] += $4} END {for (k in n) printf "%s %.0f\n", k, n[k] / b[k] * 4064}' | sort
