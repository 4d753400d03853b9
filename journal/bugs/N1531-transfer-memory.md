# N1531: imports and exports were outside `agent.memory_limit`

**Found by:** an independent tester (a model).

**How it showed.** With a limit of 256 MiB, the agent's heap was 1,311 MiB during 40 imports to slow disks, and 937 MiB during 40 exports into unread pipes.

**Cause.** Nothing charged an import's payload, or the reply to an export's chunk with several ranges.

**Fix.** The RPC server [charges chunks](../transfer-memory.md) before it receives them. The same runs now take 226 and 259 MiB.
An export's reply is always a copy, so that a stalled one no longer holds the overdraft of guests' reads.
A transfer sends its detach on a second connection, because the first may be blocked.

**Cost.** One copy of an exported chunk without holes. Under a tight limit, a transfer has one chunk in flight instead of eight.

**Test.** The first two in `tests/regression/test_transfer_memory.py`.
