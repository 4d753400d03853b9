# shellcheck shell=dash
# Reads two blocks of /dev/vda into one buffer, which the processor never writes to, and checks the
# second. A line on the second serial port starts each step.
mkfifo /pipe
dd if=/dev/vda bs=8M count=2 iflag=direct > /pipe 2> /dev/null &
exec 3< /pipe 4< /dev/ttyS1
dd bs=4k count=1 <&3 > /dev/null 2>&1
echo READ_FIRST
read -r _ <&4
dd bs=4k count=2048 iflag=fullblock <&3 > /dev/null 2>&1
echo READ_SECOND
read -r _ <&4
echo "wrong_byte_count=$(tr -d B <&3 | wc -c) CHECKED"
sleep 1000
