# N303: After a hot plug or unplug, a domain could not start with an unused volume

**Found by:** An independent tester (a model), clients part.

**Symptom:** A volume that was unplugged and detached was still "in use by domain". A hot-plugged NBD volume that was also added to the definition failed the next start with "already attached".

**Cause:** libvirt calls no hook for an unplug, so the owner file remained. A hot-plugged attachment outlives its domain, and lacks the export alias that a start requests.

**Fix:** A start or migration removes an owner whose domain runs, if no domain names its socket and its attachment has ended. The `release` hook records each hot-plugged attachment, and a start detaches that one, without `--force`, unless a domain names it.

**Cost:** None known.

**Test:** `test_another_domain_starts_with_a_volume_that_was_unplugged_and_detached` and `test_start_replaces_an_unused_attachment_that_was_hot_plugged` in `tests/regression/test_libvirt_hot_plug.py`.
