# N1119: A member that has restarted alone is not trusted

**Found by:** A developer (a model), by reading. **Open.**

**Symptom:** One member is absent, a second fails for good, and the third restarts. `disk declare-lost` then needs `--allow-data-loss`.

**Cause:** The third may be an old image, and no member remains to compare it with.

**Attempt:** A record outside the disk proves the restart. Only the model was written, `spec/stop_record.pml`:

| Design | Counterexample |
|---|---|
| A token per start, on the disk and in the state directory | `without_clean_stop`: an image from the same run has the token, and lacks later saved writes. So nothing short of a record per write proves a crash |
| A digest of the content at a clean stop, in the state directory | `without_record_in_etcd`: an image of the stopped host has both |
| That digest in etcd, deleted when the restarted server reaches etcd | `without_etcd_at_start`: the disk takes writes during an outage of etcd, and then returns to the stopped image |
| That digest in etcd, deleted before the disk takes a write | None, but a server could no longer restart during an outage of etcd, against `test_server_restarts_without_etcd` |

The only sound design covers no crash, and gives up a promise for a single fault to shorten the recovery from three. `firn status` now reports the refusal with its cause, as `repair_failing`.

**Test:** `ObsoleteMemberTest.LastMemberThatHasRestartedAloneIsTrusted` is expected to fail.
