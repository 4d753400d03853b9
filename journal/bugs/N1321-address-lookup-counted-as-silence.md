# N1321: A forced attach took its own slow lookup in etcd for the owner's silence

**Found by:** An independent tester (a model).

**Symptom:** While the owner's agent restarted and etcd took over 1 s to answer, `attach --force` never asked the restarted owner, and discarded its flushed writes.

**Cause:** A refused connection cleared the cached address. The next request looked it up again within the owner's 1 s, and a timeout counted as silence.

**Fix:** The client keeps the address, and looks it up again in the background. A migration's requests to its source use the same client.

**Cost:** If the agent returns at another address, requests go to the previous one until the lookup has ended. With an etcd that takes over 2 s, such an owner is not asked directly.

**Test:** `AgentTest.ForcedAttachDoesNotCountAnAddressLookupAsSilenceOfTheOwner` in `tests/simulation/scenarios/agent_test.cc`.
