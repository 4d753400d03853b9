# N1590: Without a guard, an outdated destination can still take the volume (open)

**Found by:** The developer of the fix of [N1522](N1522-outdated-destination-takes-volume.md) (a model).

**Symptom:** As in N1522, if the guest runs on both hosts and one of these holds. Only the first has a test; the others are from reading.

- The attachment has no guard: the service has not run since the domain got the disk, which takes it up to 0.5 s, or the source's agent or service is of 0.2.0.
- An operator resumes the source of an unconfirmed migration, and the destination first writes in the milliseconds before libvirt has stored that state.
- The resumed source is paused again before the service has cancelled the migration, and its QEMU then ends. The `release` hook can pass the volume on.

**Cause:** The agent cannot see the state of QEMU, and libvirt calls no hook when it resumes a guest.

**Attempt:** The `prepare` hook could create the marker. Each host without the service would then hold a destination's writes until the source has ended, and
hot-plugged disks would still depend on the service.

**Test:** `test_resumed_source_keeps_its_volume_without_a_guard` in `tests/regression/test_libvirt_failed_finish.py` is expected to fail.
