# Bursts and the main job on separate machines

**Question:** On separate machines, bursts of 400 writes/s waited for 0.1 to 21 s, mostly with `undurable_limit`. Does [credit for the threads that write](fair-pacing.md) end that, and which share of its link does the main job reach
beside a fleet's other volumes and through a server's loss? Loopback has neither the round trip nor the link, so one machine cannot tell.
