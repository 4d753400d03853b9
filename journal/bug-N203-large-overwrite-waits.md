# N203: A large overwrite waits on a full cluster (open)

**Found by:** An independent tester (a model), core part.

**Symptom:** On three full disks of 2 GiB with 24 other volumes, overwrites of 1 MiB completed, but one of 4 MiB waited with `cluster_full`, and so did all later writes of its volume.

**Cause:** `Admission::check_space` requires twice the payload to fit into the volume's grants, which are its share of a reserve that all columns divide.

**Fix:** None tried. A write is atomic, so it frees nothing until all of it is stored. Admitting it without the space could leave it half stored in the
reserve that other volumes need for their trims. A fix needs a way to lend unused shares, which is a change of the protocol.

**Test:** `LargeOverwriteTest`, an expected failure.
