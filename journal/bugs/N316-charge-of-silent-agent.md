# N316: A project's charge dropped while an agent was down

**Found by:** An independent tester (a model), clients part.

**Symptom:** A project at its quota reported `charged_bytes=0` after its agent died, and four clones doubled its charge.

**Cause:** Commands fell back to the record, which has the charge at the last detach.

**Fix:** They then ask the leading controller, which keeps the last answer of each writer.
That answer is up to a second old, within the documented inexactness. The tester's script kills the agent directly after the writes, so it holds only with a pause before the kill.

**Cost:** Added fields in `LimitCharge`, and in `GetControllerProgress` of 24 bytes per attached volume in a project. Without a controller that has sampled the volume, [N160](N160-quota-after-agent-restarts.md) remains.

**Test:** `test_volume_keeps_its_charge_while_its_agent_is_down`.
