# N1621: A failed lookup let an attach take the volume of a running host

**Found by:** an independent tester (a model), who tried to break the fix of N1211.

**How it showed:** The controller could not reach a running owner, and the attaching agent could not resolve its name. A plain attach took the volume.

**Cause:** That fix dropped the attaching agent's own check if it had no address.

**Fix:** It then challenges the owner through etcd, as an agent does that starts with a taken name, and refuses the takeover after an answer.

**Cost:** Such a takeover takes 3 s longer.

**Test:** `TakeoverTest.RunningHostWhoseNameOnlyTheControllerResolvesIsNotTakenOver`.
