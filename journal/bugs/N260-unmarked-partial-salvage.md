# N260: An interrupted salvage left an unmarked partial copy

**Found by:** An independent tester (a model), operator part.

**Symptom:** After Ctrl-C or a kill of `firn volume salvage OLD NEW`, `NEW` was attached and partial, and nothing distinguished it from a complete copy.

**Cause:** The agent attached `NEW` like any other volume. It continued to copy, and only its reply told whether the copy had ended and which ranges were missing.

**Fix:** The agent records an incomplete import in `NEW`, and attaches it as a transfer. The command completes the import once it has the missing ranges.
For the command of an earlier release, which sends no `transfer_id`, the agent does so.
The command already creates `NEW` with that mark if the agent has the same build. An agent of an earlier release would refuse it.

**Cost:** The copy of a failed or interrupted salvage can no longer be attached. `SalvageVolumeRequest` has one more added field.
An agent of an earlier release sets no mark. With an agent of another build, a kill right after the creation leaves an empty `NEW` without it.

**Tests:** `test_interrupted_salvage_leaves_a_marked_destination` and `test_destination_is_marked_before_the_agent_starts_the_salvage`.
