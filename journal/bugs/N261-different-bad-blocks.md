# N261: A read failed although each block had a valid copy

**Found by:** An independent tester (a model), core part, by reading. Reproduced with processes.

**Symptom:** With a different damaged block on each replica, a 64 KiB read failed with EIO. A salvage reported a sector as missing
whose two blocks were valid on different replicas.

**Cause:** `ExtentReader` accepted only a reply in which every block was valid.

**Fix:** If two members return damage for a range of several blocks and no other can be asked, the reader splits it at a block boundary and reads the halves.
That also covers map pages, directories and cleaning, which copies through the reader when a compaction fails. Repair and scrub already worked by block.

**Cost:** A read of a block without any valid copy takes up to three more requests per halving before it fails.

**Second fix, for recovery:** A member lists a log entry after the last checkpoint only if it has all of its blocks. With a damaged block in every copy, the attach
failed with `data_loss`, also after `firn scrub`. If every member that answers reports an extent as damaged, recovery now asks each to repair all blocks that it has stored,
and lists again. A salvage lacked this at first, as an independent tester (a model) showed. Only the member knows their number, so the request has a new flag. Listing records in parts would have needed their headers from several members.

**Cost of the second fix:** Such a recovery takes a second more, or four seconds and four listings if a block has no valid copy. If the repair is slower than that, the attach
fails and a later one succeeds. A server of an earlier release ignores the flag.

**Tests:** `test_read_combines_the_valid_blocks_of_damaged_replicas`, `test_recovery_combines_the_valid_blocks_of_damaged_replicas` and `test_salvage_copies_a_sector_whose_two_blocks_are_valid_on_different_replicas`.
`test_scrub_combines_the_valid_blocks_of_damaged_replicas` also passes without the fix.
