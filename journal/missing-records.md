# When a missing record proves a deletion

## Problem

An empty etcd answers every lookup with "no such key", like that of a new cluster. Commands, the API and agents took that for a deletion
([N1160](bugs/N1160-empty-etcd-denies-volumes.md)). A cluster gets the mark `complete` only with its first volume.

## Options

| Option | Verdict |
|---|---|
| A server that finds an empty etcd marks it `incomplete` | Until a server runs, the answer is still wrong. And a cluster without volumes would need a rebuild before its next creation |
| Require `complete`, and let the controller mark a cluster whose disks are empty | It would mark a lost etcd whose first servers to return are empty, without anybody asking for a creation |
| Ask the disks when a command is about to answer `not_found` | Agents act on the same lookup, and each miss would ask every disk |
| Require `complete`, or evidence that the cluster is new | Chosen. It reads only etcd, in the one function that explains a missing record |

A store without the mark is new if a server has given it an id, and no server has reported an earlier store. A server reports one before it writes the id if it has saved a revision,
before it registers a disk that has columns, and with its copy of the disk records. A restored store proves nothing until its rebuild has begun.

A complete rebuild without volumes sets the mark if two servers respond and the saved disk records name the others ([N1354](bugs/N1354-rebuild-without-volumes.md)).

## What remains

An old copy of etcd's data directory lacks later volumes, and is detected only by a server: at its start, or within 5 s. Until then such a volume is `not_found`.
Closing that would take a round trip to a server for each miss.
