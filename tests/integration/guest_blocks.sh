# shellcheck shell=dash
# Appends numbered blocks to /dev/vda, and after each one reads back all that it wrote. Prints one
# line for each attempt.
block_count=0
while true; do
  printf '%4095d\n' "$block_count" > /block
  if dd if=/block of=/dev/vda bs=4096 seek="$block_count" oflag=direct conv=fsync 2> /dev/null &&
    dd if=/dev/vda of=/actual bs=$((4096 * (block_count + 1))) count=1 iflag=direct 2> /dev/null
  then
    cat /block >> /expected
    block_count=$((block_count + 1))
    if cmp -s /expected /actual; then echo "VERIFIED $block_count"; else echo "MISMATCH"; fi
  else
    echo "IO_ERROR"
    sleep 0.5
  fi
done
