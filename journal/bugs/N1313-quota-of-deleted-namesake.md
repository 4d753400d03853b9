# N1313: a project got the quota of a deleted project of the same name

**Found by:** an independent tester (a model).

**How it showed.** After `metadata restore`, a project with a quota of 8 MiB had none, like its predecessor in the backup. A restored etcd snapshot did the same.

**Cause.** The rebuild gave the predecessor's record the id of the volumes, and kept its limits. The servers' copy of the right record was dropped, because the key existed.
On an older etcd, the servers even replaced their copy with the predecessor.

**Fix.** The rebuild takes the whole record from the servers' copy with the volumes' id. A server also reports its copy if etcd has another project under that name.

**Cost.** None. If no server has a copy, the project still continues with the restored limits.

**Test.** `test_successor_of_a_deleted_project_keeps_its_quota` in `tests/regression/test_restored_projects.py`.
