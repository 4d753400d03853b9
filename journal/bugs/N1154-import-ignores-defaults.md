# N1154: `volume import` ignored the cluster's defaults

**Found by:** an independent tester (a model).

**How it showed.** With the default `durable`, an imported volume was `fast` and unlimited, and a flushed write was lost with its host.

**Cause.** Only `volume create` and `clone` read the defaults. Imports and salvages built their own requests.

**Fix.** All four call `select_initial_settings()`: a new volume has the `durable` mode and the limits of its source, and otherwise the defaults. An import into an existing volume does not apply them.

Two siblings are gone too. The salvage of a volume without a label, whose mode is unknown, is `durable`. And an incomplete rebuild permits creations but restores the defaults
only at its completion, so until then they are read from the servers' copies.

**Cost.** One more read of etcd for each creation. The backup of a `fast` volume becomes `durable` in a cluster with that default, unless `--flush-mode` is given.

**Test.** `test_import_and_salvage_use_the_cluster_defaults` in `tests/regression/test_initial_settings.py`, and `test_defaults_apply_while_the_rebuild_is_incomplete` in `tests/regression/test_missing_records.py`.
