# A server's memory grew under overwrites

`test_twenty_overwrites_keep_space_and_memory_bounded` failed in CI: five processes had grown by 69 MiB, and it allows 64.
It had passed in every local run. Its load on four clusters at once reproduced the failure in one, and showed that only the servers
grew. An idle server kept up to 68 MiB, although its pool of disk buffers has a limit of 32 MiB.

The pool cut large buffers of all sizes from shared huge pages, and counted the buffers that it kept. But one kept buffer
of 256 KiB keeps its whole 2 MiB allocated. Every burst beyond the limit freed some buffers of a page and kept others, so the real bound was 256 MiB.

| Option | Growth as the test measures it, MiB | Idle server, MiB | Verdict |
|---|---|---|---|
| Unchanged | 9, 23, 71, 55 | 50 to 68 | |
| No `MADV_HUGEPAGE` | 28, 15, 30, 19 | 44 to 54 | Shows that the advice is not the main cause |
| One size per huge page; count all free buffers; free whole pages | -22, -45, -23 | 35 to 41 | **Chosen** |
| The same, with a mapping per huge page (b90276b) | -29, -7, -21 | 35 to 37 | More code, and invisible to AddressSanitizer |

The last option was meant for the advice, which stays on a range of the heap after it is freed. It gains little here.

The pool now also evicts its least recently used memory. Before, a pool full of one size refused to keep any other.

Speed did not change. In three alternating rounds on a 1 GiB volume, T4 had 56,700 to 61,700 writes/s before and 59,200 to 61,300 after.
On disk it had 12,800 to 13,300 before, and 12,900 to 13,300 after. The test is unchanged.
