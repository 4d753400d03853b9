# N84: A resumed controller removed a healthy disk

**Found by:** An independent tester (a model), storage part.

**Symptom:** A leader was paused while a server was down. When it resumed, it removed that server's disk, which had long been back.

**Cause:** The duration of an outage ran up to the present, although the last failed probe was from before the pause.

**Fix:** A disk is missing only while its last failed probe is recent.

**Cost:** None.

**Test:** `PausedControllerTest.DoesNotCountItsPauseAsTheOutageOfADisk`.
