# N65: attached volumes, snapshots and clones waited for etcd

Found by an independent tester (a model), volume, upgrade and reports part.

**How it showed.** While etcd was down, a restart of one of three servers stopped all I/O. Reads of an attached snapshot
waited after a sweep, and those of an idle clone after its parent had moved.

**Cause.** A restarted server knew no addresses of the peers with which it must compare its columns. A snapshot's reader
insisted on the record of a newer generation, and on those of the volume's ancestors. A clone refreshed its parent's
members only when it read.

**Fix.** A server saves the disk records in its state directory, and uses them if etcd does not answer within a second.
The reader continues with a newer root from the disks if that changes its view; only a failure still needs the record.
It keeps the ancestors' members from its previous view. Clones and snapshots refresh their members every 30 s.
If a read of theirs finds no member and etcd does not answer, they list the columns of all registered disks, and adopt newer memberships.
A watch of the record was rejected: it needs a connection per clone, and still misses the last change.

**Cost.** One read of etcd every 30 s per attached snapshot and ancestor, also when idle. While such a read waits, a request to every disk every 30 s.
A server with one thread has a second one for its watch.

**Test.** `tests/regression/test_etcd_outage.py`.
