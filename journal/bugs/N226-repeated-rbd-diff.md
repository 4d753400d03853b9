# N226: A repeated rbd diff was refused

**Found by.** A developer (a model).

**Symptom.** An import was killed after it had recorded its completion. The manual says to repeat it, and that failed.

**Cause.** The volume no longer held the base. Equal snapshot names do not prove equal content, so the repetition was not recognized.

**Fix.** A complete import records a checksum of its ranges and data. A diff with the same names and checksum succeeds without a change.
Like a repeated backup stream, it now stores the label, which the first command may have missed.
An independent tester (a model) showed that a CRC32C of the data cannot tell two ext4 superblocks apart, so the data is hashed with SHA-256 first.
Each import pays for that hash. `ChunkTest.ImageChecksumDistinguishesBlocksThatEndWithTheirChecksum` tests it.

**Cost.** The added field `import.image_checksum` in the volume record. If an earlier release drops it, the repetition is refused as before.

**Test.** `test_completed_round_can_be_repeated_only_with_the_same_content` in `tests/integration/test_ceph_import.py`.
