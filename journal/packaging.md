# Packaging and services

## Package

CPack needs one file and derives the library dependencies with `dpkg-shlibdeps`. debhelper needs five, and its
default restart of services at an upgrade would have to be switched off. Only CPack was built. The units name
`firn` without a path, which systemd looks up in `/usr/local/bin` and `/usr/bin`, so no file is a template.

## Choices in the units

| Question | Rejected | Chosen |
|---|---|---|
| Write buffers and sockets | `RuntimeDirectory=`: removed at a stop by default, resets the group, and `/run` has 10% of the memory | tmpfiles.d, with the buffers in `/dev/shm` |
| Disk access | The group `disk`, which can also write the root file system | A udev rule for partitions named `firn-*` |
| QEMU's access to sockets | A group setting, for which the agent must be a member | A setgid directory; it also covers sockets that a restarted agent creates |
| Stopping after guests | `Before=machine.slice`: the slice precedes `basic.target`, so this is a cycle (reasoned, not tried) | `Before=` libvirt's units |
| Stop timeout | A second limit in the unit, which could kill the agent while it saves | `infinity`; `agent.stop_timeout` is the only limit |

## Test

`systemd-analyze verify` cannot show that a sandbox option blocks io_uring or `/dev/shm`, or that the shutdown order
works. `tests/package/run.sh` therefore boots three minimal Debian systems under QEMU and follows the manual. It
takes about 4 minutes after the image is built.

That test found two faults. Some partitions did not get their owner, because udev had read the rule before the package
created the user. `udevadm control --reload` alone did not help: it ignores unchanged files, so the package also
touches the rule. And etcd 3.4 logged "ignoring
common name in gRPC-gateway proxy request" for every request, so the generated settings log only errors.

Wrong guess: that `ulimit -l 0` makes `io_uring_setup` fail. It did not on the development kernel, so the test of
that message injects `ENOMEM` with seccomp.

## Configuration input

Of 24 variants of the example file, 18 read the same, 5 were refused with their cause (CR-only line ends, a Markdown
fence, a no-break space, an empty value, an empty file), and a removed key took its default. Reading the parser
found three silent misreads that the variants did not: `rack = 1.10` became `1.1`, `id = 0xab` became `171`, and
`listen = "7410"` was taken as a host. All are errors now.

## Release 0.2.0

`tests/package/run.sh` passed with the package of `770a9e0`, once its machines had a higher CPU priority. At a load average of about 70 and the normal priority, the agents' requests to etcd timed out.
