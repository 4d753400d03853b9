# N70: A guest with changed disks stayed paused after an agent restart

**Found by:** An independent tester (a model), migration part.

**Symptom:** `firn-libvirt-resume` never resumed a guest from which a volume had been unplugged, or whose only volume was hot-plugged.

**Cause:** The service waited for the sockets of the volumes that the hook had attached at the start.

**Fix:** It takes the sockets from the domain's actual disks.

**Cost:** It reads libvirt's status files every second.

**Test:** `test_service_resumes_a_guest_whose_disks_have_changed_since_its_start` in `tests/regression/test_libvirt_hook.py`.
