# N215: A forced attach fenced an owner that was restarting

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** In the simulator, an agent crashed with unsaved writes, and returned 1.3 s later. A forced attach in between discarded those writes.

**Cause.** The first refused connection ended the attempt at a clean detach, although it shows that the host runs.

**Fix.** After a failed connection the request is repeated for 2 s, which covers the unit's `RestartSec=1`. An owner that has recorded a clean stop is not waited for.

**Cost.** A forced attach or an evacuation takes 2 s longer if the owner's host refuses connections, as it does after `dev fault power-loss`. A silent host still costs 1 s.

**Test.** `AgentTest.ForcedAttachWaitsForAnOwnerThatRestarts`.
