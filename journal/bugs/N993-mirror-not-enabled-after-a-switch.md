# N993: A mirror could not be enabled again after a switch of sites

**Found by:** An independent tester (a model).

**Symptom:** After a switch, `mirror disable` and `mirror enable` at the new primary were refused as a name conflict. So was `mirror enable` after that site had lost its etcd.
The standby and its restore points had to be given up.

**Cause:** Both sites identified a volume by its id at the site that first enabled the mirror. The other site kept that id only in the mirror's record.

**Fix:** A request names the sender's own volume id, which no disabling or rebuild changes. Each site records the id of the other site's volume: a standby from the request that creates it,
and a primary from each reply. The mark of a standby has it too. The record's key is still `origin_id`.

Keeping the first id in the volume's record was rejected: it needs a new field in every label, and a site that has lost the record of a mirror needs nothing with this fix.

**Tests:** `test_mirror_is_enabled_again_after_each_switch` and the three tests after it in `tests/integration/test_mirror.py`.
