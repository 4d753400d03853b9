# N1189: The trim of a fragmented volume stalled the other volumes of its thread

**Found by:** an independent tester (a model).

**How it showed:** During the trim of 3 million fragments, a neighbour's write took 150 ms. The time grew by 55 ns per fragment.

**Cause:** All trims of a log entry entered the map in one step, and were charged by their size only.

**Fix:** A stored trim enters the map page by page, charged to its volume by fragments. Reads find it among the pending operations meanwhile, and a checkpoint waits for the end of the entry, so a trim stays atomic.
Ending the entry after each large trim was rejected: one trim of 2 GiB can still take 29 ms.

The script still measured 100 ms after that, because both of its volumes belong to one process, whose writes waited for its flush behind the trims. The durable epoch therefore now advances when an entry is stored.

**Cost:** One page is one step, of 0.2 ms for 4 KiB fragments and at most 1.8 ms. The volume's own `durable` flushes still wait for the map.

**Test:** `NeighbourTest.TrimOfAFragmentedMapRunsInSlices`.
