# N315: A volume kept a quota limit after it had left its project

**Found by:** An independent tester (a model), clients part.

**Symptom:** With jitter on the controller's link, writes waited for `project_quota` indefinitely after `volume set --project ''`.

**Cause:** A limit that was under way arrived after the agent had lifted the previous one. No later round addresses a volume without a project.

**Fix:** An agent that gets a limit for a volume without a project reads the record again, and applies the limit only if that has one.

**Cost:** One read of etcd in that race.

**Test:** `ChargeLimitTest`.
