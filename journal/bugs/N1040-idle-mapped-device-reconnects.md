# N1040: An idle mapped device lost its connection every 15 s

**Found by:** An independent tester (a model).

**Symptom:** The kernel logged a failed receive, and the mapper reconnected. If the mapper had ended, requests waited after 15 s of idleness. No data was lost.

**Cause:** The socket that the kernel received still had the timeouts of the handshake.

**Fix:** The mapper clears them first.

**Test:** The idle step of `tests/integration/guest_mapping.sh`.
