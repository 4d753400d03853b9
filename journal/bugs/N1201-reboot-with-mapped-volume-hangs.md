# N1201: A reboot with a mounted mapped volume hung for over 8 minutes

**Found by:** An independent tester (a model).

**Symptom:** systemd stopped the agent before the unmount, which then waited through all timeouts. The file system was never unmounted cleanly.

**Cause:** Nothing ordered the mount against the agent.

**Fix:** The mapper is a scope unit that stops before the agent. At shutdown it unmounts the device's file systems as their users stop, writes back the caches, and disconnects the device. [The lifetime of a mapped device](../mapped-device-lifetime.md) says why systemd cannot do that.

**Cost:** The package depends on `dbus`. A user that does not stop delays the shutdown by up to 120 s.

**Test:** The step "shutdown" of `tests/integration/guest_systemd_steps.sh`.
