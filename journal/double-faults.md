# Double faults

Among 2,000 disks, one fails while a server is in maintenance as a matter of routine. Such a column kept one intact copy, which was never copied,
because every copy and every recovery compared two members. This entry also covers the loss of one of three racks, a dead hypervisor and a flapping server.

## Copying from one member

The rule of two members guards against an old image and an old etcd. `spec/survivor.pml` replaces it by evidence, and has a mutation for each condition.

| Option | Result |
|---|---|
| Recover from the survivor, and mark both other members absent in the claim | Refuted: `without_recovery_after_copy`. The column then has one active member, which the code trusts, and one rollback of that disk loses saved data. Storing the incarnation in the record would turn that loss into a wait, even after both other members have returned. The fence would also rest on one disk. |
| Copy first, and promote the copy once a majority of the servers confirm etcd's history | Built, and then refuted by [N860](bugs/N860-stale-survivor-in-an-older-etcd.md): `without_second_source`. The model had assumed that half of the servers know what an older etcd lacks, and nothing enforces that. |
| Copy at once, and promote only with a second source or after `declare-lost` | Chosen. Recovery and the writer are unchanged, and no evidence is stored in the volume's record. |

A bad disk in a running server later became a second source that only lists: a [witness](witness.md). Without one, an attach still waits for a second member or the operator. The guards below protect the copy in either case.

### What the proof needs

- **Not the membership version alone.** The first idea was a comparison under the current version. Adding the target changes that version, and the survivor then has nobody to compare with. So the disk
  keeps a flag for its whole incarnation, and the controller's evidence is bound to one version.
- **A comparison with one member counts only if etcd had that membership.** Otherwise an old image and a stale member prove each other (`without_recorded_comparison`).
- **The survivor must not forget.** This was not in the first design. Before, two members of each obsolete write set knew that it was obsolete. After a copy from one member, only the survivor does. If it returns to an
  old image and the other two return, all three accept a fenced writer (`without_saved_survivor_state`), and the image passes its comparison.

| Option against that | Result |
|---|---|
| A restarted disk reads etcd before it accepts requests | Servers could no longer restart during an outage of etcd, and a power loss would start with a listing of all volumes from every server. |
| A writer reads etcd after a member's restart | The same dependency. The writer cannot tell an outage of etcd from a partition in which it was replaced. |
| The survivor's server saves the membership outside the disk | Chosen. The state directory covers an old disk, and a key in etcd covers an old host or a moved disk. It costs two reads of one key per opened disk. |

What remains is an old image of the whole host that cannot reach etcd, together with the return of both other members. Those four machines are then in a state that they have really had.

The model also found that both replaced members agree with an etcd from before the copy. A recovery then asked only their two servers, which had been down and knew nothing newer.
A server now says whether it has read etcd for 15 s without a gap. If two have not, the recovery asks a majority.

Half of the servers suffice to start the copy, so a cluster of four servers with two down still gets a second copy.

## Three failure domains

- **The pause.** A stalled disk counted as failed only if no other server had long waits, so the servers of a dead rack excused each other for 4 s. The comparison is now between failure domains.
  A disk stalls only when it is asked, so two silent servers of one rack make the writer probe that rack's other members at once.
- **Creation** places a volume as if the third domain worked, and starts its members there as absent. Placing on two domains would have needed a second layout, and a move of a third of the data later.
- **The third copy.** A rack whose disks are all past their grace period no longer counts, so servers become the domains, as they are with two labelled racks. The existing separation moves the copies back.

## Takeover

A command cannot know for how long a host has been silent, and waiting for the duration would delay every restart of a guest. So the controller probes all agents. A failed RPC says little about a host,
so it then opens a plain connection: an accepted or refused one shows a running kernel, whose write buffers an agent can still resume from. The new agent repeats that probe from its own host.
A lease in etcd was rejected: it expires for a hung agent too, and adds a write per host and second.

## Unreliable servers

The window is three grace periods, and one outage counts as at most one. So a single long outage, which the grace period handles, never starts a drain.
The existing drain does the rest: a draining disk is replaced as soon as it is missing. The drain for read errors waits until every column has three copies, which a flapping server prevents, so the two have separate conditions.
