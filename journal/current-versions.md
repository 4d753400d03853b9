# QEMU 10 and libvirt 11

Debian 12 has QEMU 7.2 and libvirt 9.0. Its backports have Debian 13's versions, 10.0.2 and 11.3.0. `scripts/with-backports.sh` unpacks them in 7 s, and overlays them on `/usr` in a mount namespace.
All times below are from a 32-core VM with a load average of 55 to 115.

## The first run

Of 117 tests with a guest or libvirt, 10 failed.

| Tests | Cause | Change |
|---|---|---|
| 3 | [N1000](bugs/N1000-pause-without-a-reason.md) | Fixed |
| 1 | [N541](bugs/N541-no-release-of-destroyed-destination.md) | Fixed |
| 4 | They waited until QEMU 7.2 had reconnected only the socket of a paused device (N62) | With QEMU 10 they check that the device works |
| 1 | libvirt 11 opens an image twice, so it refuses a pipe before the hook does | The test expects libvirt's error |
| 1 | libvirt 11 passes `<reconnect>` on, so the flush of an unplugged disk without an attachment blocks its domain for 60 s | The test tolerates libvirt's timeout meanwhile |

The tests of N62, N253 and N256 pass with these versions, and are enforced there. So is that of [N113](bugs/N113-resize-of-saved-guest.md), after a change of the agent. N32 remains.

The test of the pipe first passed by chance: if the writer ended with libvirt's first `close()`, the second `open()` waited for ever. The test now keeps the pipe open.

## The cost in CI

The stage `backports` repeats 22 tests beside the stage `test`, with four workers, in 185 s. CI had no time to spare, so the libvirt tests had to become cheaper.

| Change | Gain | Kept |
|---|---|---|
| Sharing libvirt's cache of QEMU's capabilities among the test hosts | None | No. The guess was one probe per host, but libvirt probed again at each use |
| Hiding `/dev/kvm` from the test host | A restore takes 1.5 s instead of 14 s. 36 tests under libvirt 9 take 343 s in sum instead of 1,024 s | Yes |
| `-accel tcg,thread=single`, after a guest with two vCPUs once spun at its boot | | No. The etcd inside the guest of `test_mapping.py` timed out in 3 of 4 runs, and in 0 of 2 with two threads |

libvirt's probe may override file permissions, and so found KVM. Its validation then checks whether QEMU's user can open the device, and discarded the result.

Two test runs now overlap, so a host reserves its migration ports with an abstract socket, instead of deriving them from the worker's index.

## libvirt's Python binding

The hook and the service matched the output of `virsh` for a domain's state, its monitor's state and a refused resume. They now use `python3-libvirt` for all calls, which deleted the lock that a `virsh resume` had to inherit.
Each call has its own connection, because libvirtd serves only a few calls of one client at a time, and a blocked monitor would hold them.

The package depends on the binding. A mere recommendation would let an upgrade install a hook that fails the start of every domain.
The tests that delayed or failed `virsh` do the same to the binding's functions, through a `sitecustomize` module.
