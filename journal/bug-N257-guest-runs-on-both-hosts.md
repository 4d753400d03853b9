# N257: The service ran one guest on both hosts (partly fixed)

**Found by.** An independent tester (a model), review of the fix of N252.

**Symptom.** A guest that an I/O error had paused was migrated, and `virsh` lost its connection before the confirmation. Both copies were resumed, and in 5 of 9 runs
the destination read blocks that the source had written meanwhile.

**Cause.** libvirt ended the source's job and kept the reason "I/O error", which the service trusted. Since N252 it also resumes the destination.

**Fix.** The service asks QEMU too, and never resumes one in the state `postmigrate`.

**Cost.** Each such resume taints the domain. A guest with an I/O error whose migration failed after the copy, or whose memory was saved to a snapshot, must be resumed by the operator.

**Test.** `tests/regression/test_libvirt_resume_state.py`, with substitutes for libvirt and QEMU.

**Still open.** An independent tester (a model) showed that `virsh resume` waits in libvirtd behind a migration that begins after the service's check. If that migration's client then
disconnects before its confirmation, both copies run. The check now directly precedes the resume, which only narrows the window. A `cont` through the monitor would not wait for the job,
and was not tried for lack of time. The last case of `test_service_queues_no_resume_behind_a_migration`, which replaces libvirt by a model, is expected to fail.
