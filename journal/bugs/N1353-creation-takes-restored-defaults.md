# N1353: a creation during a restoration of etcd was `fast`, although the default was `durable`

**Found by:** an independent tester (a model).

**How it showed.** etcd was restored from a snapshot without the defaults. Creations that began meanwhile succeeded with `fast`.

**Cause.** The command read the defaults from the restored store, and repeated its request until the rebuild permitted it. From reading, the controller's rebuild could also end before any server had reported its copy.

**Fix.** `get_volume_defaults()` fails as unavailable while the store is restored. Before a rebuild ends that state, it asks the responding servers to report their copies.

**Cost.** A creation makes two more requests to etcd, and `cluster defaults` fails on a restored store. `ConfirmHistoryRequest` accepts the prefix of the defaults.
A server of 0.2.0 refuses it, and the rebuild continues: such a server reports missing defaults when it reaches etcd.

**Test.** `test_creation_does_not_take_the_defaults_of_a_restored_etcd` in `tests/regression/test_recovery_answers.py`. No test isolates the request to the servers.
