# N1177: after a host failure, a volume with data was reported as empty

**Found by:** an independent tester (a model).

**How it showed.** After `volume detach` of a lost attachment, `volume status` and `df` had 0 bytes for a volume with 32 MiB, until its next attach.

**Cause.** The record has the figures of the last clean detach, and the controller measured them again only for volumes in a project.

**Fix.** It now measures every detached volume whose last attachment ended uncleanly.

**Cost.** One recovery by the controller for each such volume, repeated by each new leader until the volume is attached. The old figures remain for the seconds that this takes.

**Test.** `test_usage_is_measured_after_a_lost_attachment` in `tests/integration/test_usage.py`.
