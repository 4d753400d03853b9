# N930: a volume starves after its credited appends had priority

**How it showed.** 100 volumes wrote at depth 32 to eight disks of 40 MB/s. About ten of them wrote at six times their share for a few seconds, and then completed nothing for up to 9.5 s. No data was lost.

**Cause.** A disk serves overdue credited appends ahead of their start tags, but still advanced the volume's finish tag. Its later appends then waited until all other volumes had received as many bytes.

**Fix.** A start tag is at most the volume's outstanding bytes and one piece ahead of the virtual time. Fair queuing alone never exceeds that. The longest pause in the same run was then 3.5 s, at a mean latency of 1.7 s.

**Test.** `DiskSchedulerTest.AVolumeDoesNotStarveAfterItsCreditedOperationsHadPriority`.
