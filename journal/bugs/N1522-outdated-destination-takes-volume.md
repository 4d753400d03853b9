# N1522: The outdated destination of a failed migration took the volume

**Found by:** An independent tester (a model).

**Symptom:** The reply to libvirt's Finish call was lost, so libvirt resumed the source while the destination ran. The source saved writes. The destination's
first write then took the volume and overwrote them.

**Cause:** The `started` hook confirms the incoming attachment before the memory is copied, and nothing withdrew that when the source resumed.

**Fix:** The source's agent pauses the volume, and then asks `firn-libvirt-resume` whether the guest is still stopped for its migration. libvirt stores the phase
`confirm3_cancelled` before it resumes the guest, so an approval proves that the source has completed no request since the switchover. The service also cancels the migration
of a source that runs again. [The design](../handover-guard.md) has the alternatives.

**Proxmox:** By reading qemu-server, it is not affected. Only `phase2_cleanup` resumes the source, and the destination starts with `-S` and is resumed in `phase3_cleanup`.

**Cost:** A handover waits for one reply on a Unix socket. While the service is stopped, the destination's first write waits until the source's domain has ended.

**Still open:** [N1590](N1590-handover-without-guard.md).

**Test:** `tests/regression/test_libvirt_failed_finish.py`, `MigrationTest.HandoverWaitsForApprovalOfItsGuard` and `spec/handover_guard.pml`.
