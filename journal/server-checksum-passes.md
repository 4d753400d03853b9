# One pass for framing, and one for gathering

## Problem

On Zen 3, CRC32C took 15% of a server's loop in a rebuild, and `memmove` 5%. Without AVX-512, ISA-L checksums three streams of about 1 KiB side by side.
A block took 819 ns to frame, against about 170 for 8 bytes per cycle. The hypothesis was that such short streams defeat the processor's prefetcher, while a record of 1 MiB exceeds its L2 cache.
A compaction also checksummed each byte twice: in its source block, and in its output block.

## Options

Each call in a running cluster (Full, 30,000 Zipf writes/s) picked a variant at random and measured its own processor time. The commit "Time variants of the framing and gathering passes" has them.
All gathering variants but the first derive the output's checksums from the source's. Nanoseconds per block, one run each on a Zen 3 VM and on a loaded Zen 5 VM:

| Variant | Frame in place: Zen 3; Zen 5 | Frame a relay's copy | Gather |
|---|---|---|---|
| Before: ISA-L, then `memmove`; gathering prefetches a block at once | 819; 304 | 1,158; 407 | 1,190; 698 |
| The same calls, without any prefetch of data | 826; 302 | 1,138; 415 | 1,264; 592 |
| The same, after prefetching the next block at once | 588; 288 | 966; 402 | 874; 517 |
| `memmove`, then ISA-L | 571; 401 | 821; 471 | 943; 717 |
| A copy that prefetches line by line, then ISA-L | 510; 290 | 776; 448 | 817; 504 |
| Three streams of the CRC32 instruction that prefetch, then `memmove` | 435; 296 | 832; 391 | 785; 532 |
| One loop moves, prefetches, and folds 128 bytes by carry-less multiplication | 390; 292 | 665; 415 | 716; 505 |
| **The same, with 64 more bytes per step for the CRC32 instruction** | **372; 258** | **643; 402** | **685; 490** |
| With 128 more | 381; 278 | 644; 410 | 699; 492 |
| With 64, and a prefetch distance of 1.5 instead of 4 KiB | 390; 288 | 666; 389 | 723; 511 |
| With 64, and prefetches of the destination | 383; 276 | 678; 380 | 696; 482 |

`move_with_checksum` is the bold row. A processor without VPCLMULQDQ gets the third row.

**Deriving checksums** needs one combination per part of a block, because the difference of two checksums that the same bytes extend depends only on their number. A combination took up to twelve bit-serial
multiplications, which is why [it was rejected before](server-data-path.md#not-kept). It now takes two carry-less ones. Every touched source block is still verified whole before the record is used, and the stored bytes are the same.

## Gain

Servers of one cluster [exchanged the old and the new code](server-job-threads.md#method) every 0.1 s.

| Processor time | Loops | Servers |
|---|---|---|
| Zen 3, Full on tmpfs | −9.5% ± 0.8 | −7.1% ± 0.9 |
| Zen 5, Full on tmpfs | −3.1% ± 0.7 | −3.1% ± 1.0 |
| Zen 5, four disk files on ext4, 6,000 writes/s | −1.4% ± 1.3 | −1.6% ± 1.3 |

The passes are the same on any disk. The gain on ext4 is within its error, and was not measured on Zen 3.

Wrong guess: that the instructions were the limit. On Zen 3, deriving the checksums without a prefetch gained nothing, and prefetching alone gave half of the gain in framing.
