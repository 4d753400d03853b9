# N191: A guest that was saved or migrated with a silent device lost its disk

**Found by.** An independent tester (a model), clients part.

**Symptom.** After N62 and a second agent restart, a save or migration succeeded, and QEMU then marked the device as broken. After a cancelled
migration, `firn-libvirt-resume` no longer restarted the device.

**Cause.** QEMU stopped a queue that it had started only on an earlier connection. The agent did not know the ring, and answered with index 0, which QEMU saved.
And any message, also one about the dirty log, removed the marker of a silent connection.

**Fix.** The reply for an unknown ring is empty. QEMU 7.2 treats it as a failure, and takes the used index from the ring. Closing the connection would do the same,
but the resume that follows a pause would then find no connection. The marker stays until the connection is initialized or a queue starts.

**Cost.** QEMU logs "Received bad msg size" for such a stop.

**Test.** `test_guest_that_is_saved_with_a_silent_device_is_restored` and `test_device_stays_marked_as_silent_through_a_cancelled_migration` in
`tests/regression/test_vhost_user_paused_guest.py`.
