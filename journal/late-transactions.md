# A late transaction must not create a deleted key

## Problem

A transaction with an unknown outcome may reach etcd at any later time. One that expects a revision is harmless once its repetition has committed.
One that expects an absent key is not: a deletion gives the key the revision 0 again ([N1534](bugs/N1534-late-transaction-recreates-volume.md),
[N1535](bugs/N1535-late-transaction-deletes-group-snapshots.md)). Volumes, snapshot groups, projects, disks, agents, tombstones and the keys of a rebuild are all created like that.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep a volume's id across attempts, and check its tombstone | Covers neither a rename, nor another leader's repetition, nor other kinds of keys |
| Each creation rewrites a common key | Concurrent creations conflict |
| The sender cancels its transaction with another write | The sender may be dead or cut off |
| A tombstone per deleted key | Grows without a bound, and its removal has the same race |
| Each deletion writes one common key | Every snapshot group deletes a key, so a burst of them could starve all creations |
| **Each deletion writes one of 256 marks** | Chosen |

## The protocol

`EtcdStore` implements it for all callers. A deletion writes the mark that the key's checksum selects, in the same transaction. A creation requires that its mark is no newer than the
latest revision that the store object has seen in a response. So it commits only if the key was absent all the time since it was sent. Creations write no mark, and do not conflict.

A failed transaction returns the marks. If another key has changed one, the store repeats the transaction at once, which is the only additional request.
If the mark names the key itself, or 2 s have passed, the caller gets `Unavailable`: a process that was paused with a prepared transaction must not complete it by this repetition.

A transaction that also expects an existing key compares no mark, because its repetition changes that key. That covers renames, mirrors, and volumes in projects.
The largest transaction, which removes a mirror of 32 volumes, has 98 operations with its marks; etcd allows 128. Tokens and sites are files.

## Limits

- A process of 0.2.0 neither writes nor compares marks. Controllers create and delete the records of volumes and groups, so those are protected once the controllers are upgraded.
- A creation that was reported as failed may still take effect later, unless the key has been deleted meanwhile.
- The simulator replaces `EtcdStore`, and still applies such transactions. `spec/late_transaction.pml` models the marks, and the tests use a real etcd.
