# N950: writes wait for over 50 ms when a rack fails or is rebuilt

**Open.** Found by a developer (a model), in `RebuildLoadTest`. No data is lost.

**How it shows.** 16 simulated servers with links of 30 MB/s run at 70% of their capacity, and one rack of eight loses power.

| `entry_delay` | Longest write at the loss, four seeds | During the rebuild |
|---|---|---|
| 16 ms, the default | 117 to 212 ms | 36 to 138 ms |
| 1 ms | 0 ms | 22 to 42 ms |

**Cause.** Not traced. Larger entries take longer on a slow link, which probably lengthens the redirect deadline. [The rebuild's journal](../rebuild-rate.md) has the return of a rack, and real machines.
