# N1109: An automatic drain that was cancelled at once started again

**Found by:** A developer (a model), from a failed check of the simulator. An independent tester (a model) showed it on real processes.

**Symptom:** The drain of an unreliable disk started again 0.5 s after `disk drain --cancel`.

**Cause:** The controller forgot a disk's outages only if one of its samples saw the disk draining.

**Fix:** It forgets them when it starts the drain.

**Cost:** None.

**Test:** `AutomaticDrainTest.AutomaticDrainThatIsCancelledAtOnceStaysCancelled`.
