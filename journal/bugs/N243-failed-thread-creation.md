# N243: A failed thread creation threw from the etcd client

**Found by:** Suspected by an independent tester (a model), and reproduced in a unit test by a developer (a model).

**Symptom:** `EtcdStore::create` threw an exception that nothing catches. A running exporter calls it to probe the members of etcd.

**Cause:** The constructor of the HTTP client started its thread.

**Fix:** The start returns an error. The threads that a daemon needs for its own start still end the process if they cannot be created.

**Cost:** None.

**Test:** `EtcdStoreTest.ReportsAFailedThreadCreation`.
