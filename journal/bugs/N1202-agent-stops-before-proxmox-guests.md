# N1202: A Proxmox node stopped the agent before its guests

**Found by:** An independent tester (a model).

**Symptom:** Found by reading. At a reboot, guests could neither write nor migrate during their shutdown. At boot, they could start before the agent.

**Cause:** The agent's unit was ordered only against libvirt.

**Fix:** The agent and the mappers are ordered before `pve-storage.target`, `pve-ha-lrm.service` and `pve-guests.service`. The package also tells needrestart to skip Firn's daemons, because it would restart the agent and its holder together.

**Cost:** At boot, Proxmox's guests wait for the agent's start.

**Test:** The step "shutdown" of `tests/integration/guest_systemd_steps.sh`. It has a stub of `pve-guests.service`; no Proxmox node was used.
