# The servers confirm etcd's history

## Problem

A stale member and an old image agree with an equally old etcd, and form a quorum ([K1](bugs/K1-old-etcd-and-old-image.md)). Each
server saved etcd's revision and reported a lower one, in the background. That left two cases in which a running server knew better:

- The old etcd had passed the saved revision, through the controller's lease or another user, before the server looked.
- The attach preceded the report, or the server could not reach etcd at all.

The API had the same problem with a deleted project ([N18](bugs/N18-restore-revives-token.md)), and an event that missed the
volume's disks had no copy outside etcd ([K9](bugs/K9-rebuild-loses-confirmed-changes.md)).

## What identifies a history

None of the rejected options was built.

| Option | Verdict |
|---|---|
| The raft term, or the cluster id | A copy has the same cluster id. It gets the next term, as does every ordinary restart |
| A read at the saved revision | etcd compacts after an hour, and a server can be down for longer |
| A chain of tokens that the controller writes | Needs a controller, and a retention period that bounds the detection |
| A token per server, replaced at each check | Each write changes the revision for all others: 100 writes per second at 500 servers |
| **A token per server, replaced when one of its disks learns a state, at its start and every minute** | Chosen. The states that the disks learn are the ones whose loss does harm. For a creation or an attach, [two columns suffice](bugs/N1222-simultaneous-forced-attaches.md) |

A token is a counter and a random id. The server writes it to etcd first and to its file afterwards, so a crash or an unknown outcome
leaves etcd ahead, which is no rollback. The saved revision stays: it costs etcd no write, and is at most 5 s old.

## When to ask

| Option | Verdict |
|---|---|
| Every fence carries the revision, and the server compares it with its own | A lower one proves nothing, because the server may have read etcd after the writer. A higher one proves nothing either |
| Every fence waits for a check | Adds a read of etcd and a synced file per server to every attach, and stops it if a server cannot reach etcd |
| **A second request with the revision, only if a member is silent** | Chosen. If the whole write set answers, the current member rejects the old state by itself |

The request precedes the transaction that marks the silent member absent. Afterwards, the rebuild would see no silent member and accept
the record. `spec/history.pml` shows that each of these is necessary: the token, an answer from every responding member, the read of the
restored mark, and a second read of the record. The first version of the model let all three servers write tokens, and was stopped at 3.3 GB.
With only the server of the old image, it has 1,245,840 states.

`confirm_history()` takes any quorum of servers, so one request serves five users:

| User | Servers | Also |
|---|---|---|
| A recovery, a snapshot reader or `get_confirmed_volume()` with a silent member | Those of the responding members | |
| The same, if etcd refuses `Status` ([N502](bugs/N502-refused-etcd-status.md)) | A majority | Each must have saved the revision |
| A project's token | [A majority](obsolete-members.md) | It restores the projects' tombstones |
| The growth of a project with a quota (N680) | A majority | Between the reads of the project's record and of the restored mark |
| An attach, detach or deletion that the disks have not stored | Two | They save the event |

## Agents and controllers

All servers can be as old as etcd while an agent or a controller has kept running. Those may write no file that outlasts a boot, so their tokens are in memory.

| Option | Verdict |
|---|---|
| The servers' monitor, with files in memory | Not built. Its check every 5 s, in each of some hundred agent threads, would double the idle load on etcd |
| Remember the revision and value of the last volume record that the process wrote | Not built. It needs no write, but a copy that has passed that revision and changed the record hides the rollback |
| The token in the transaction of each change | Not built. All concurrent changes of one thread would conflict on it |
| **A token after each written or watched change of a volume or snapshot group, at most once a second** | Chosen. An agent is silent while idle |

The token is compared at two points of one wrapper of the store. Every decision that an old copy endangers reads the restored mark, so that read compares first.
A replacement of etcd ends every watch, so a failed watch starts a comparison for the benefit of other processes. Asking all agents before a recovery would close
the seconds until then, but any dead hypervisor would either block that recovery or have to be ignored.

Wrong guess: that the existing tests would not notice. Their "undetectable" copies of etcd were now exposed by the running controller, so their fixture also hides the replacement from the tokens.

## Costs

- With a silent member, a recovery waits for a responding member whose server cannot reach etcd, or has a hung state directory.
- Per server: a second read per check, one watch, and a write to etcd per renewal, on average at most one per second.
- Each request with a project's token adds a read of etcd in the API, and four reads and at most one synced file on one server. Each growth of a project with a quota adds the same, and a listing of the disks.

## Limits

[Later changes](obsolete-members.md) removed those of an unwritable state directory, of a salvage and of the single server.

A server that cannot write its state directory logs that, and confirms for a recovery what it cannot contradict. Refusing would turn a
full root file system and one dead disk into an outage. The token follows a change of members by a moment, so a server that dies within
it is as old as etcd. The controller does not ask before it replaces a missing member. That takes `lost_grace_period`, and every server
that reaches etcd has checked by then. A server that cannot reach etcd for that long counts as not running. A salvage does not ask either.

The quota's guard is in the metadata layer, which has no RPC. So each update that can add to a project passes it a `ProjectGrowthStore`.
A confirmation before the update would miss a read that etcd's client repeats on the old copy. A project without a quota in the copy grows
unconfirmed, and the one server may know less than another. Asking all would delay each growth by 3 s while one is silent.
