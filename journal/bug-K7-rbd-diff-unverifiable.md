# K7: An rbd diff that is damaged, or of another image, applies (open)

**Found by:** Already recorded by the developers (models).

**Symptom:** `volume import --apply` exits with 0, and the volume differs from the image.

**Cause:** A diff consists of snapshot names, a size, and ranges with their data. It has no checksum and no id of its image.

**Why no fix exists:** A diff with a changed data byte is exactly the diff that an image with that byte would produce, and the diff of
another image with equal names and size is one that this image could produce. No function of the input tells them apart, so a
refusal would have to refuse correct diffs. Reading from Ceph directly would be a new feature, with a dependency on its client.

**What changed:** The procedure in `docs/ceph.md` now requires equal digests of both sides before the switch. That reads the whole image
during the final pause.

**Test:** The expected failure `test_damaged_rbd_diff_is_refused` in `tests/regression/test_transfer_files.py`.

**Review (model-labelled):** The argument holds: every such input is also a correct diff of some image, so only a second
source of information can expose it. The comparison of digests is that source. It is a procedure, so the bug stays open.
