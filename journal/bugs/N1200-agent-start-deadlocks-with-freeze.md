# N1200: An agent that started during `fsfreeze` of a mapped volume hung

**Found by:** An independent tester (a model).

**Symptom:** The new agent stayed in state D before its `exec`, and no volume of the host was served until a reboot.

**Cause:** `ProtectSystem=strict` remounts every file system in the unit's namespace. That needs the superblock's lock, which the freeze held while it waited for the agent.

**Fix:** The agent, the holder, the controller and the server have no `ProtectSystem=`. `ReadOnlyPaths=` covers the directories that their user owns. `NoNewPrivileges=` stays, because systemd adds `nosuid` only below the paths that a unit names.

**Cost:** The first three can write to directories that the user `firn` may write, other than `/etc/firn` and `/var/lib/firn`.

**Test:** The step "start of the agent during a freeze" of `tests/integration/guest_systemd_steps.sh`.
