# N25: a marker that could not be created or listed counted as absent

**Found by** independent testers (models), leads and runtime parts.

**How it showed.** After 50 ms at the descriptor limit, a write that waited for another volume's flush was admitted. A migration's
destination that could not create its marker only logged that, and its client's next write overtook the source's flush.

**Cause.** `Runtime::list_shared_memory` returned a failed listing as empty, and a connection could not be refused.

**Fix.** The listing returns its error. Markers that cannot be read count as a conflict, an attachment resumes only when its markers
are readable, and a connection whose markers cannot be created is refused. The same mistake was in four more places:

- At the descriptor limit a client got its PID instead of its pidfs inode as its identity, and so counted as another process. It is now refused.
- The creation of a marker could race with the removal of its empty directory. It is repeated.
- A failed listing of the write buffers cancelled an incoming migration.
- The same let an agent that had not resumed its volumes report a complete save.

**Cost.** While `agent.client_directory` has no free inode, new connections are refused. Their writes already waited then.

**Tests.** `test_write_waits_while_its_agent_has_no_descriptors` and `test_destination_refuses_a_client_that_it_cannot_record` in
`tests/regression/test_lost_flush_order.py`. `PeerProcessTest` covers the identity. The three others were found by reading, and have no test of their own.
