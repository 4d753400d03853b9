# N1190: An agent's stop scanned all processes for each attachment

**Found by:** an independent tester (a model).

**How it showed:** With 200 attachments and 2,500 further processes, SIGTERM paused guests for 4.5 s instead of 0.7 s.

**Cause:** Each question whether a client had ended opened every process in `/proc`, because the id of a process in pidfs does not give its PID.

**Fix:** A thread keeps the PIDs of its last scan, and scans again only for an unknown id. It still opens that PID and compares the id. The tester's script now measures 0.8 s, against 0.6 s without those processes.

**Cost:** Two map entries per process of the host, in each thread that has asked.

**Test:** `PeerProcessTest.OneScanServesAllRunningProcesses`.
