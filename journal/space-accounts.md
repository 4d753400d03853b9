# One set of space accounts, and a copy that leaves writers their margin

## Problem

Five pieces of code computed the size of a column or the fill of a disk, each with a formula of its own: the repair's admission, the move planner, the check of a drain,
the rebuild headroom and `firn df`. Two of them took the mean of a volume's columns, and two listed the disks separately. So `firn df` could not tell whether the controller
would repair a column, and a column that waited for space looked like any other with two copies.

A copy that had waited for 0.5 s could also take all shared space of its disk but one chunk. The next overwrite then made the disk full, and writes of new data waited.

## Where the accounts are

| Option | Verdict |
|---|---|
| Writers state their live bytes in heartbeats, and the ledger sums them | A busy volume sends none, and an idle one reaches one column per second. A detached volume has no writer, and a restarted disk would forget the sums |
| The same in manifests, which disks store | A trim changes the garbage of a column whose manifest does not change, so every checkpoint would write the journals of all columns. The log tail would count as live: up to 128 MiB per volume |
| **`SpaceAccounts`: the ledgers' used bytes per replica, less the garbage that the volumes state** | Chosen. One class serves all five readers, and `firn status` needs no controller for it |

The first two were judged on paper. The controller samples every 5 s, and lists the replicas only while it repairs or moves. Between samples, what a disk gains counts as occupied, and what it loses as garbage.
The earlier formula subtracted old garbage from current used bytes, and so understated the live data of a disk that had just been cleaned.

## What a copy reserves

A well-filled disk has about 3% free, and the rest of its spare space is garbage. So no ledger can hold the size of a column before its copy starts. The reservation has two levels:

- **The whole column, in occupied bytes.** A joining member counts at its full size from the moment that etcd records it, for repairs and moves alike, and under any leader.
  If no disk stays below 90% with it, `firn status` reports `column_waits_for_space`, by the same function.
- **The next step, in the ledger.** A running copy declares its remaining bytes. Up to 1/128 of the disk is then not stated as free, so volumes clean before the copy waits.
  It never allocates the margin of 1/64. Only after 0.5 s without space does the disk state none, which slows the writers that use up all that their cleaners free.

A copy whose other members are themselves above 90% may still take the margin and the unheld write pool after 10 s. Otherwise an equal disk could not replace a dead one on a full cluster.
