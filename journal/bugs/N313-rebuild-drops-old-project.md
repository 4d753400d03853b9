# N313: A rebuild dropped the quota of a project from before the upgrade

**Found by:** An independent tester (a model), operator part.

**Symptom:** After a loss of etcd, a project whose volumes date from 5078e2d had no quota.

**Cause:** The servers' copy of a project was restored only if a volume had its id, which that commit did not record.

**Fix:** A volume without a project id matches by name. The copy of a deleted project is still dropped.

**Cost:** None.

**Test:** `test_rebuild_keeps_the_quota_of_a_volume_without_a_project_id`.
