# N1475: The abort of a compressed live snapshot can crash libvirtd (open, in libvirt)

**Found by:** CI, in one run of `test_live_snapshot_with_a_disconnected_disk_does_not_end_its_guest` with libvirt 11.3.

**Symptom:** The service aborted a live snapshot, as [N3](N3-lost-dirty-log.md) requires, and libvirtd ended with a general protection fault in its thread `cmd-async-io`.

**Cause:** That thread collects the compressor's stderr through a pointer to a local variable of `qemuMigrationSrcToFile()`. If the job fails, the function returns without joining the thread.
When stderr closes after that return, the thread reads a pointer from the reused stack, and writes a zero byte through it. `virsh domjobabort` takes the same path. The default `snapshot_image_format`, `raw`, has no compressor.

libvirt kills the compressor and waits for QEMU before it returns, so the thread normally ends first. The test's compressor is a shell script, whose `sleep 0.1` survived the kill and kept stderr open.

| Compressor in the test | libvirt 9.0 | libvirt 11.3 |
|---|---|---|
| As it was | Not measured | No failure in 134 aborts |
| A child keeps stderr open for 2.5 s | The second snapshot failed with "missing name information" | The first abort crashed libvirtd at the same instruction as in CI |
| The same child, but stderr is closed first | No failure in 32 aborts | No failure in 33 aborts |

In both failures the guest kept running, and the restarted libvirtd found it.

**Decision:** The service still aborts the snapshot.

| Option | Result |
|---|---|
| No abort of a compressed snapshot | With `--halt`, the guest is then lost whenever its disk stays disconnected. That is worse than a rare restart of libvirtd |
| `migrate_cancel` through the monitor | Not built. By libvirt's source, the function then returns without even killing the compressor |
| The service kills the compressor | Not built. It has the same race |

**Still open:** A real compressor has no such child, but the thread can still be late on an overloaded host. That was not observed. It also needs a compressed format, and both the agent and its holder down during a live snapshot.
No test is expected to fail, because the effect of the stray write is undefined.

**Test:** The test's compressor now closes its stderr first, so the thread ends before the agent is killed. The assertions and timeouts are unchanged.
