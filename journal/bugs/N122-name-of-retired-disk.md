# N122: `disk add` refused the name of a retired disk

**Found by.** An independent tester (a model), operator part.

**Symptom.** After `disk replace` of a working disk, `disk add` with its name failed with `already_exists`.

**Cause.** The fix of [N108](N108-concurrent-disk-add.md) refused the name of every open disk that works. A server
keeps a retired disk open.

**Fix.** The check passes if that disk's record is `lost`.

**Cost.** One more read of etcd per `disk add`.

**Test.** `tests/regression/test_maintenance.py::test_new_disk_takes_the_name_of_a_retired_one`
