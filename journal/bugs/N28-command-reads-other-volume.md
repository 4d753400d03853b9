# N28: Attach, export and salvage deliver another volume

**Found by.** An independent tester (a model), leads part.

**Symptom.** They exited with 0 and the content of the volume that had taken the name while they waited.

**Cause.** Their requests had only the name.

**Fix.** Each reads the record once and sends its id, which the agent compares. So do the attach of a snapshot and an
evacuation. A resize names the attachment that it may disconnect. `snapshot diff` and the lookup of a snapshot compare
the id afterwards.

**Cost.** One read of etcd before an attach. If that read fails or finds an outdated record, a plain attach proceeds by
name.

**Test.** `tests/regression/test_name_reuse.py`
