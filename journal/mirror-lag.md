# The lag of a mirror

**Problem.** A standby reported a lag of 0 to 2 s and lacked 25 to 36 s of writes ([N1162](bugs/N1162-delayed-message-hides-lag.md), [N1163](bugs/N1163-clock-skew-hides-lag.md)).
The figure passed through three wall clocks and one message, and each was trusted.

**Decision.** The record holds a reading of the controller host's `CLOCK_BOOTTIME` with its boot id. A reader on another host gets the same clock from the leading controller.
Every time that the standby records is tied to one of its own replies, which provably precedes the sender's measurement:

| Request | Anchor | Measured by the sender |
|---|---|---|
| Commit | The last chunk that advanced the transfer | The snapshot's age, after that chunk's reply |
| Query of an idle round | The previous query's reply, which carries the standby's clock | The time since then, less a tenth for drift |

Whatever is not proved is unknown, and an unknown lag is behind. Any query starts a round at a primary, so a standby with a new leader or a new role does not wait for a long interval.

| Rejected option | Why |
|---|---|
| Treat a wall-clock time in the future as unknown | A skew below the lag still hides that much of it |
| Keep the time in the controller's memory | A restart on the same host would lose the lag exactly when the primary is dead and the operator needs it |
| Echo the previous reply's clock unchanged | It adds an interval, so an idle mirror would reach 10 s at the default |
| A second message in each idle round | It doubles the requests of idle mirrors |
| Echo the clock in a commit too | A change of the standby's leader during a long transfer would void it, and a primary of 0.2.0 sends none |
| Let a diverged demotion delete its later snapshots | The other site may have only the newest one, and would need a full copy. Only a promotion now deletes them |

**Limits.** A snapshot that an earlier leader took has no proved age, so its commit leaves the lag as it was, and the next round follows at once.
Two controllers on one host in different time namespaces would share a boot id but not a clock.
