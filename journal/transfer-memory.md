# The memory of imports and exports

**Problem.** A transfer keeps eight chunks of 4 MiB in flight, and no account knew them ([N1531](bugs/N1531-transfer-memory.md)).
The client decides how long they stay: an export writes to its pipe synchronously, and takes no replies meanwhile.

**Decision.** The agent's RPC server charges a chunk when it has seen the frame's header, and ends the charge when the reply is sent.
A connection may always have 4 MiB. Beyond that, the transfers of a thread may use a quarter of their share of the budget, because a stalled
client cannot shrink. Otherwise the request stays in the socket. A connection waits only for its own chunks, and the protocol is unchanged.

With a limit of 64 MiB and 30 stalled exports of 0.2.0, a further export of 64 MiB took 0.36 s, against 0.41 s alone. A guest read 381 MB/s
instead of 549, and wrote 198 instead of 202 (one run, on a loaded machine).

| Option, rejected without a build | Why |
|---|---|
| Answer `Busy` | Commands of 0.2.0 give up after 30 s, and resend 4 MiB ten times a second. |
| A `MemoryPool` with its overdraft | Eight stalled clients hold the overdraft for 10 s each, and guests wait for it (K35). |
| A limit per exported snapshot, in the handler | A stalled export blocks another one of the same snapshot, and an import's payload has arrived by then. |
| Close a stalled connection | A command of 0.2.0 fails if a chunk is dropped twice, 30 s apart. |

**What remains.** With more transfers than the limit has room for chunks, the agent exceeds it by 4 MiB for each further one.
A site's mirrors share a connection to each agent thread, so under a tight limit a standby whose writes wait delays the others.
