# K7: An rbd diff that is damaged, or of another image, applied

**Found by:** Already recorded by the developers (models).

**Symptom:** `volume import --apply` exited with 0, and the volume could be attached although it differed from the image.

**Cause:** A diff consists of snapshot names, a size, and ranges with their data. It has no checksum and no id of its image. Every damaged or foreign diff is also the
correct diff of some image, so only a second source of information can expose it. An earlier review concluded from this that no fix exists, and the manual asked for a comparison of digests.

**Fix:** Two such sources. With `--rbd`, the command runs `rbd` itself, derives each snapshot's id from Ceph's ids of the image and the snapshot, and checks those ids and the
exit status before the last chunk. A supplied diff ends `unverified`, until `volume verify` finds the source's digest or the operator waives that.

An unverified import is stored as an incomplete one that has its `image_checksum`. A new flag was rejected: daemons of 77667fd would ignore it and attach the volume, and the
root and the rebuild would have had to carry it. Requiring a digest with every diff was rejected too, because each round would read the whole image.

**Cost:** A supplied chain needs one more command, which reads the whole volume. `--rbd` runs four queries of `rbd` per round, and six in an incremental one.

**Measured:** Against Debian's Ceph 16.2 with one in-memory OSD on a loaded host, in one run: plain, grown, shrunk, cloned and striped images equalled `rbd export` after
each round, and another image, a recreated snapshot and an older snapshot were refused. A round with 1 MiB of changes took 0.5 to 1 s. Verifying an empty volume of 30 GiB took 21 s.

**Test:** `regression/test_transfer_files.py::test_damaged_rbd_diff_gives_no_usable_volume`, and `integration/test_ceph_import.py`, which replays the recorded output of a real `rbd`.
