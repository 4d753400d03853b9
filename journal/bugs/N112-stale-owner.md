# N112: A failed detach blocked the migration back

**Found by:** An independent tester (a model), clients part.

**Symptom:** The source's agent was down at the end of a migration. The migration back then failed with "in use by domain", until someone
removed a file. A domain that was destroyed while its agent was down left its volume attached.

**Cause:** The hook kept its owner file after a failed detach, and nothing repeated the detach.

**Fix:** The `release` hook marks the owner as released. The resume service, and any later start or migration with that volume, repeat the
detach of such an owner.

**Cost:** None known.

**Test:** `test_detach_is_repeated_when_the_agent_returns` in `tests/regression/test_libvirt_hook.py`.
