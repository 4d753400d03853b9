# What limited the cleaner during a rebuild

## Problem

After [the changes to the pacing](rebuild-pacing.md), the main job still had a p99.9 of 0.5 to 1.2 s while a server of Full was rebuilt on Zen 3, although neither the volume's thread nor a server was saturated.

## Method

A temporary trace printed, four times a second, the bytes written, compacted and copied through the agent, the garbage, the headroom, the pacer's limit, and what the cleaner waited for.
It ran in `FullRebuildTest`, and on real processes at half the size on a loaded Zen 5 VM.

## Causes

1. **The agent copied the data of columns with a joining member,** because that member lacked the sources of a compaction. On real processes, every interval in which writes fell behind had over 120 MB/s of such copies.
2. **The cleaner waited for its own permits** for 80% of the time. A batch ends with its slowest victim, and four were allowed. The victims of one saturated disk held all 36 permits for victims.
3. **A disk gave cleaning a quarter of the share of the volume's appends,** although each appended byte then needs about 0.65 bytes of cleaning, which are both read and written.
