# K3: a forced attach dropped the flushed writes of a live owner

**Found by** the developers (models), who had already recorded it, and had deleted its test when that failed.

**How it showed.** With disks that stalled for 1.8 s, or a slow link, `volume attach --force` lost flushed writes of an owner that was running and saving.

**Cause.** The owner had 1 s for the whole detach, including the lookup of its address in etcd.

**Fix.** The new agent repeats `PauseVolume`. Each request stops the owner's answers for 2 s, and returns how far it has saved. The
detach follows when everything is saved. If the requests stop, the owner serves again with its clients connected. An owner is fenced
with unsaved writes only if it does not answer the first request within 1 s, or saves nothing for 10 s. One that is still resuming counts as
answering. An agent of an earlier release gets 10 s for a plain detach. If etcd fails before the owner was asked, the attach fails.

**Cost.** Taking a volume from an agent that answers but cannot reach the disks takes 10 s longer. A dead host's failover is unchanged.

**Tests.** `AgentTest.ForcedAttachWaitsForAnOwnerThatKeepsSaving` (restored), `AgentTest.OwnerServesAgainAfterAnAbandonedForcedAttach`, and
`tests/regression/test_forced_attach.py::test_forced_attach_waits_for_an_owner_through_a_disk_stall`.
