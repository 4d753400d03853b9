# N1387: Acknowledged writes waited 2.1 s behind an entry without credit

**Found by:** the simulator, seed 4520, in CI.

**How it showed:** A hundred volumes began a burst on disks that had just fallen to 5 MB/s. The last one had a lag of 2.1 s, and most others under 1 s.

**Cause:** Its first entry found no credit, and was sent without priority. A few milliseconds later some credit was free, and the next writes were acknowledged, because that entry had not waited for long yet.
It then stayed in the disks' queues for 2.1 s, behind the credited entries of the other volumes.

**Fix:** While other volumes of the thread hold credit, a volume gets none until its entries without credit are stored. The seed's longest lag is 0.8 s.

**Not covered:** The same order of events with the competitors on other threads. Counting those would make every burst on a large cluster wait for its late entries; that was not measured.

**Cost:** On a shared thread, a write behind a late one waits until that is stored.

**Test:** `simulate_uncredited_predecessor`.
