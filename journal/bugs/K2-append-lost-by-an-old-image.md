# K2: A saved write had two copies while health was ok

**Found by:** Already recorded by the developers (models).

**Symptom:** One disk stored an append first, returned as an old image, and caught up before the other two had that append. The writer then
had three acknowledgements. After a second old image the attach lacked the write.

**Cause:** The writer counted an acknowledgement from an earlier incarnation of the disk, and the comparison could not see an append that
was still in flight to the others.

**Fix:** Every reply states the disk's incarnation and how often the replica has been listed. Either the listing of the restarted member saw
the append, or a later acknowledgement shows a changed count. In that case `run_on_write_set` asks every member for its incarnation again,
and fails if one differs from that of its acknowledgement. Failing at every changed count was rejected: it would abandon an extent per
column after each restart, and could starve slow disks beside a repeated catch-up.

**Cost:** 12 bytes per reply, and one round trip for the requests that span a listing. The guard needs upgraded servers and agents.

**Test:** `SlowRedirectTest.WriteIsNotSavedByAMemberThatHasSinceReturnedAsAnOldImage`.
