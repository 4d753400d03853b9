# N1208: `firn-map` stayed in its caller's cgroup

**Found by:** An independent tester (a model).

**Symptom:** Found by reading. A Proxmox VM with a TPM could not start again while its old scope had the mapper, and a restart of `pvedaemon` killed the mappers that it had started.

**Cause:** `volume map` only forked.

**Fix:** The mapper moves to a scope unit of its own before the command returns.

**Cost:** A few D-Bus calls per `volume map`.

**Test:** The step "the mapper outlives the unit of its caller" of `tests/integration/guest_systemd_steps.sh`.
