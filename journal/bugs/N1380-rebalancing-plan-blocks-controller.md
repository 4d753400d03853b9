# N1380: Planning a rebalancing blocked the controller's thread

**Found by:** a developer (a model), on 230 machines. After a rack's rebuild, the standby took over twice, each time at a multiple of the rebalancing interval. The first leader noticed that 14 s later.

**Cause:** Inferred from that timing, not profiled there. With as many distinct triples as columns, `plan_moves()` took 7 s for 1,800 disks on one machine, also in 0.2.0. The search had no bound but the number of moves.

**Fix:** A plan ends after 400,000 examined triples once it has a move, and further searches are short. A pair of disks whose smallest column cannot help is skipped at once.
That input now takes 1.5 s. The fix has not run on separate machines.

**Cost:** Such a plan has about 200 moves instead of 8,192, so the rebalancing of very small columns takes more rounds.

**Test:** `MovePlanTest.SearchAmongManyDistinctTriplesIsBounded`.
