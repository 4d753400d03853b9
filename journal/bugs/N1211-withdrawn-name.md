# N1211: A dead host whose name no longer resolved was never taken over (partly fixed)

**Found by:** an independent tester (a model).

**How it showed:** Agents advertised names, and that of a hypervisor was withdrawn after its power loss. Every attach then failed with "its host answers this one".

**Cause:** The attaching agent had no address for the name, and counted the failed lookup as an answer.

**Fix:** A failed lookup no longer vetoes the controller, which probes the last address that it has resolved.
Counting it as silence in the controller too was rejected: a mistake in DNS would then let any attach take the volume of a running guest.

**Cost:** Without an address, the attaching agent [asks through etcd](N1621-takeover-without-a-second-opinion.md). A controller that has never resolved the name finds no silence, so that case still needs `--force`.

**Test:** `TakeoverTest.SilentHostWhoseNameIsWithdrawnIsTakenOver`, and `RunningHostWhoseNameNobodyResolvesIsNotTakenOver` for the rejected fix. `KnownTakeoverTest` is the expected failure of the remainder.
