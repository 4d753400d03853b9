# Read errors are no evidence

## Problem

Two places turned a failed read into a permanent fact. A copy concluded that a block was lost ([N1228](bugs/N1228-move-drops-last-good-copy.md)), and
the opening of a disk that it had been written ([N1229](bugs/N1229-read-errors-at-start.md)). The options below were compared by reasoning, not measured. `spec/read_errors.pml`, written after the code, checks the chosen rules.
It showed their limit: if two copies of a block are damaged before their disks have recorded them, the third looks like a block that was never written.

## When a copy may complete without a block

| Option | Verdict |
|---|---|
| Start no automatic drain of a damaged column | The damage is usually unknown before the copy, and an operator's drain or a rebalancing move loses the block too |
| Treat every I/O error like a silent source | One bad sector in space that was never written would stop the drain of a dying disk. A repair would leave a whole column at two copies for one block, although it removes no active member |
| Promote, and let the controller keep the member that failed the read | Needs a mark in the record, or the next leader removes the member |
| **Fail if the block may be saved, and the promotion may remove the member** | Chosen. The target decides alone, so it also holds under a controller of 0.2.0 |

The target does not know which of three active members a move removes, so it protects all three. A block may be saved if the manifest requires it, or two active members list it.

## Blocks that are unreadable at the opening

| Option | Verdict |
|---|---|
| Repeat the reads | Only lowers the probability, and a bad sector can take seconds for each attempt |
| Omit them, and report the replica as incomplete | A copy from two such members would lack the evidence, and a recovery would silently end the log before a saved record |
| Keep them among the stored blocks, with a mark | The catch-up would not fetch them, and the replica would lack a block after forgetting it |
| Examine them periodically | A bad sector would count as a new fault every minute, and drain its disk |
| **A separate set, which listings include and each read resolves** | Chosen. The record keeps its `append_limit`, so the next opening scans them again, and no format changes |

Healing the members' own blocks is not enough. A placeholder on the third member is a stored block, so each of the others would copy it back while one peer was still unverified.
So a placeholder needs sources that have returned invalid bytes, and that list the block afterwards.
