# N257: The service ran one guest on both hosts

**Found by.** An independent tester (a model), review of the fix of N252.

**Symptom.** A guest that an I/O error had paused was migrated, and `virsh` lost its connection before the confirmation. Both copies were resumed, and in 5 of 9 runs
the destination read blocks that the source had written meanwhile.

**Cause.** libvirt ended the source's job and kept the reason "I/O error", which the service trusted. Since N252 it also resumes the destination.

**Fix.** The service asks QEMU too, and never resumes one in the state `postmigrate`.

**Cost.** Each such resume taints the domain. A guest with an I/O error whose migration failed after the copy, or whose memory was saved to a snapshot, must be resumed by the operator.

**Test.** `tests/regression/test_libvirt_resume_state.py`, with substitutes for libvirt and QEMU.
