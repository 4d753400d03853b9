# N55: on a full cluster, a waiting write did not continue after disks were added

**Found by** an independent tester (a model), storage part.

**How it showed.** A volume filled its cluster. The operator added disks and the controller widened the volume, but the write waited for good.

**Cause.** An attachment uses new columns only after a renewal of its generation. The renewal waited until no request was in
progress, and the request in progress waited for the new columns.

**Fix.** A renewal waits only for reads. It interrupts the writes, zeroings and flushes of the old generation, and the endpoint submits
them again to the new one, in their order and before all later requests. One that is already in the write buffer is not applied again: it waits until
the new generation has saved it. That covers a write that was admitted without reserved space and then found none. The
markers that order a client's volumes now outlast a renewal, because the buffer may hold unsaved flushes.

**Cost.** Each write keeps one more coroutine frame in the endpoint.

**Test.** `tests/regression/test_renewal.py::test_waiting_writes_continue_on_added_disks`.
