# N1532: a transfer that was interrupted during its attach left the volume attached

**Found by:** an independent tester (a model).

**How it showed.** After SIGTERM to `volume export` while the agent waited for etcd, `volume attach` failed with "already attached for an import or export". An import had the same bug.

**Cause.** The command cancelled its call, found no attachment in the record, and ended. The agent's handler then wrote the claim.

**Fix.** The call outlives the cancellation but is not repeated, and the detach awaits it. A salvage is not affected: the agent runs it to its end.

**Cost.** An interrupted command waits for its attach, within the 30 s of the detach. If the connection breaks during that attach, the attachment can still remain.

**Test.** `tests/regression/test_interrupted_transfer.py`.
