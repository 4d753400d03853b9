# N322: a server that was cut off during a detach kept the freed extents

Found by an independent tester (a model), core part.

**Symptom.** One of four servers was paused while a volume was trimmed and detached. It kept 664 MiB, which counted as live data, and another volume's writes waited with `cluster_full`.

**Cause.** The member stayed active, so it did not catch up. A writer repeats a manifest only until it ends. Only a scrub, a restart or a new writer delivered it.

**Fix.** The periodic audit, and the one after a disk was unreachable, set `refreshes_manifests` in `ListColumns`. Each replica then asks the other active members for a newer manifest, without their extent lists.

**Cost.** Two small requests per replica and audit. A server of an earlier release ignores the field. If the controller saw no outage, the space returns only after `audit_interval`.

**Test.** `MissedManifestTest`.
