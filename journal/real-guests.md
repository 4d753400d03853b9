# Real guests

## A constant domain XML

The export name and socket change with each attachment, which is what keeps a surviving guest off a
rolled-back volume. libvirt lets a hook change the XML only on migration and restore, not on start.

| Option | Result |
|---|---|
| A wrapper that rewrites the XML and calls `virsh create` | `virsh start`, autostart and management tools would bypass it. |
| A wrapper as `<emulator>` that rewrites QEMU's arguments | Runs without privileges, and has no step after the guest ends. |
| A hook that links a constant path to the attachment's socket, with the volume's name as an alias | Chosen. The guard moves from the name to the link, which is replaced only when libvirt starts a new QEMU. |

The alias is per attachment and off by default, so a hand-made link cannot defeat the guard by accident.
An owner file keeps a second domain with the same disk from repointing the link.

## Findings

- libvirt 9.0 has no `<reconnect>` for NBD, so QEMU fails the first request after an agent restart and
  the guest pauses. An idle guest does so long after the restart, so a step in the agent's unit cannot
  resume it. Hence the service `firn-libvirt-resume`.
- That service first tested whether the socket exists. A killed agent leaves the file, and the guest
  of a lost attachment was resumed every second. It now connects.
- The docs said that a running QEMU cannot see a new size. It can: a reconnect replaces the size that
  its NBD driver knows, and `block_resize` to that size then succeeds. Hence `resize --reconnect`.
- libvirtd as PID 1 of a namespace does not reap the QEMU processes that it probes, and waits 40 s for each.

## Single runs

On a development cluster in `fast` mode, with Linux 6.1 under QEMU 7.2.

| Test | Method | Result |
|---|---|---|
| Postfix 3.7 on XFS | Numbered messages over SMTP into a maildir. Twice: the agent is cut off and killed, 100 more messages, `volume sync`, then the agent is cut off for 1.5 s and loses power with the guest. | Mailbox held exactly 1 to 219 (209 synced, 230 accepted), then 1 to 435 (425, 446). No damaged or duplicate message. `xfs_repair -n` clean. |
| The kernel's NBD client | `nbd-client -C 2` in a guest, forwarded to the socket. XFS, fio with verify, 3,000 fsx operations, `fstrim`, disconnect and reconnect. | Passed, with equal checksums and a clean `xfs_repair -n`. |
| fsx (xfstests `63a29724`) | XFS and ext4 with `discard`, on nbdfuse and a loop device. 50,000 buffered and 50,000 direct operations each. | Passed. Both file systems checked clean. |
| nbd-tester-client (`89ba7b5`) | Read, `-w`, `-w -f`, `-h`, and `-i` with `integrity-test.tr`. | Passed. |
| | `-o` | Does not finish. It reads 1,048,590 bytes at offset 1, which Firn refuses as unaligned, and then waits for data after the error reply. |
| | `-i` with `integrityhuge-test.tr` | Fails. 66 of its 251 requests exceed the advertised maximum of 32 MiB. |

## A guest that did not boot

Once, on a loaded machine, the guest of `test_mapping.py` spun on both emulated processors with an empty console, before Firn had started. QEMU 7.2's multi-threaded emulation is suspected.
With `thread=single`, the guest's etcd timed out in three of four runs under load, so the test is unchanged.
