# N30: Outdated memory was restored beside a rollback, or without the agent's status

**Found by:** An independent tester (a model), migration part.

**Symptom:** A restore and a concurrent rollback both succeeded. With a paused agent, an image from before a write to a hot-plugged volume
was restored.

**Cause:** The `restore` hook checked and the `prepare` hook attached. A missing time of the last write counted as no write.

**Fix:** `restore` marks the XML, and `prepare` checks again and keeps its attachment only if that has the very next generation. Every
change of a volume takes a generation. A status without the agent's answer refuses the restore.

**Cost:** A restore needs the agent of a hot-plugged volume to answer.

**Test:** `test_restore_is_refused_after_a_rollback_between_its_check_and_its_attach` and
`test_restore_is_refused_while_the_agent_gives_no_status` in `tests/regression/test_libvirt_hook.py`.
