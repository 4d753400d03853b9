# N502: An etcd that refuses `Status` counted as not restored

**Found by.** A reviewer (a model), from etcd's source.

**Cause.** With authentication, etcd 3.6.0 to 3.6.11 answer `Status` only for the role root (`authMaintenanceServer` in `v3rpc/maintenance.go`). etcd's
issue tracker says the same of 3.5.28 and later, until a backport. Firn took the refusal for "not restored", and the controller then also
stopped looking for the mark of a server.

**Fix.** The refusal gives `RestoreState::Unknown`. A use of a column with a silent member then also needs [a majority of the servers](../store-history.md),
each with a saved history. The controller logs a warning, keeps reading the servers' mark, and asks again after `audit_interval`.

Treating the refusal as a restoration was rejected. No rebuild can end that state, so creations would be refused for ever. Requiring
every member was rejected too: a host with an agent and a server would take its volumes with it. etcd's metrics have the raft index,
but reading them would bypass a permission that the operator has not granted.

**Cost.** On such an etcd, a snapshot is as detectable as a copy of the data directory, and no better.

**Second fix.** An independent tester (a model) noted two gaps. A member's server that could not write its state directory confirmed any history; a majority of servers that can write must now confirm instead.
A salvage asked no server; it now asks like an attach, and fails without a confirmation. With three servers, one down and another with a full root file system, an attach therefore waits.
The tests are `StoreHistoryTest.ServerThatCannotSaveItsHistoryConfirmsNone` and `ObsoleteMemberTest.SalvageWithASilentMemberNeedsAConfirmationOfTheStore`.

**Test.** `test_refused_status_does_not_hide_a_restored_snapshot` and `test_cluster_works_with_an_etcd_that_refuses_its_status` in
`tests/regression/test_etcd_history.py`. A proxy gives the refusal; no etcd 3.6 was run.

The first test has six servers, of which only the two responding members run, so that they confirm the old etcd and no majority does.
Its control, a copy of etcd without the refusal, is served. The three-server case, which unwritable state files refuse by themselves,
is `test_unwritable_state_files_do_not_hide_a_restored_snapshot`.
