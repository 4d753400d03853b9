# N950: writes wait for over 50 ms when a rack fails or is rebuilt

**Open, and reduced.** Found by a developer (a model), in `RebuildLoadTest`. No data is lost.

**How it shows.** 16 simulated servers with links of 30 MB/s run at 70% of their capacity, and one rack of eight loses power.

| `entry_delay` | Longest write at the loss | During the rebuild |
|---|---|---|
| 16 ms, the default, before the change below; eight seeds | 103 to 212 ms | 40 to 101 ms |
| 16 ms, now | 3 to 83 ms | 0 to 69 ms |
| 1 ms, before; four seeds | 0 ms | 22 to 42 ms |

**Cause.** In the traced run, every wait at the loss was `log_backlog`. Only six or seven of eleven columns stay whole, and some entries wait up to 0.6 s for a redirect. The pacer counted all undurable bytes as its backlog, including the entries
that were stored behind such an entry. The rest is a real queue: an entry of 280 kB takes 9 ms on each link, and the lag is 70 to 150 ms even before the loss.

**Change.** The pacer counts only bytes that are not stored yet. Credits and the age limit still bound the undurable bytes. In `DelayedEntryTest`, the longest write fell from 334 to 399 ms to at most 10.
`OverloadPacingTest` shows K63 in 5 of 120 cases both before and after. Four of the eight seeds above still exceed 50 ms.

**Not adopted: smaller entries.** Four seeds each, at the loss and during the rebuild:

| An entry is full after this time of writes, instead of 20 ms | Longest write |
|---|---|
| 8 ms, without the change above | 98 ms |
| 12 ms | 16 ms |
| 8 ms; also if only while the typical latency is at least 8 ms | 0 ms |

These meet the target. But volumes of 7 to 130 MB/s would send up to 2.5 times as many entries, each with three messages and syncs ([density](../density.md)). The last variant would do so just when servers are overloaded.
The simulator has no processor cost, so it cannot show that loss of capacity. A fix needs the rate of a column's links, which the agent does not measure apart from their queues.

[The rebuild's journal](../rebuild-rate.md) has the return of a rack, and real machines.

**With [the pace per share](../fair-pacing.md),** no write exceeded 50 ms at the loss or during the rebuild in 20 seeds, and the test enforces that. One of them had 72 ms at the start of the load. Real machines were not measured again.
