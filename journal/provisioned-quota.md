# A quota on provisioned size

## Problem

Up to 77667fd a quota limited mapped bytes plus the bytes of snapshots ([why](projects-and-api.md)). That figure changes with every write, on
many hosts, so the controller sampled it each second and gave each writer a share; commands stored reservations; an agent without a controller
guessed. 20 bugs were found in this mechanism, and seven stayed open:

| Id | Symptom |
|---|---|
| N79, N442 | The charge rose without new data: after overwrites, the deletion of a cloned snapshot, or during a flatten |
| N160, N440, N339 | A project exceeded its quota: beside a silent agent, a snapshot during a flatten, or a cancelled discard |
| N353, N400 | A guest waited although there was room |

A tenant above half of its quota could not be backed up, because a snapshot needed room for a whole copy. A guest at the quota froze, also for the
request that would have freed space.

## What is charged

The sum of the volumes' sizes changes only when a volume record does, so etcd can decide it exactly. The first design had rejected it because it ends
thin provisioning and says nothing about snapshots. The first objection confused the tenant's limit with the operator's: quotas may add up to more than the
cluster, and `used_bytes` remains for billing. The second needs a limit on the number of snapshots, which bounds a project's data at
`(snapshot_limit + 1) * quota_bytes`.

## Where the sum is kept

| Option | Verdict |
|---|---|
| A counter in the project's record | One read per check. But every deletion, retirement, rebuild, restore and rollback of etcd must maintain it, and a command of 77667fd would not. It needs a reconciler, and is wrong until that runs |
| A key per volume under the project | The same drift |
| **A listing of the volume records, and the project's revision as the condition** | Chosen. Nothing is stored, so nothing can be wrong. It costs one listing per growth, as the count of volumes already did |

The guard is in `update_record`, through which every creation and change of a volume record passes, and looks only at the two versions of the record. So a caller
cannot forget it; the rebuild alone is exempt. Rewriting the project's record in the same transaction also closes what remained of
[N19](bugs/N19-project-deleted-with-volume.md) (a move that was killed before its undo) and [N21](bugs/N21-uncharged-consumption.md) (concurrent requests passed the counts).
N concurrent creations would need up to N²/2 listings, so the controller runs those of one project in turn.

A deleted parent is charged while a chain of `origin` fields leads to it, not until its record is gone. Otherwise a creation right after the deletion of the
last clone would fail for the seconds that the reclaimer needs.

## The limit on snapshots

The writer checks it, because it alone serializes the changes of the catalog. Counting all snapshots would let the operator's backups use up the tenant's
allowance, and lock out tenants at the upgrade. A new field in the catalog would have needed a format that agents of 77667fd cannot read. So a tenant's snapshot has
a fixed tag in the upper half of its request id, of which the API used only the lower half. An operator's random id has that tag with a probability of 2⁻³².

## The upgrade

An agent of 77667fd starts each attachment in a project with a limit of one byte, and sets its own after 3 s without a controller. Deleting the controller's
part alone would freeze its guests. `ChargeLimitRemover` sends it "no limit" twice a second, until the method is unknown to the writer. Delete it in the next release.

A resize or move by a command of 77667fd, and concurrent creations under a controller of 77667fd, cannot be checked. The charge is right afterwards, and `firn status` names the project.

## Costs

- Sparse volumes count in full, so most quotas must be raised at the upgrade.
- 200 creations in one project with a quota, by 16 commands at a time, took 7.5 to 8.2 s instead of 3.6 to 3.7 s (three alternating runs on a loaded host), because their checks run in turn.
- Growth is refused while the charge is unknown: during a rebuild, beside an outdated or undecodable volume record, or without the project's record.
- The used bytes of a volume whose agent is silent are up to 5 s old instead of 1 s, because they come from the samples of `GarbageMonitor`.

## Tests

`tests/regression/test_provisioned_quota.py` and `tests/unit/controller/project_quota_test.cc`.
