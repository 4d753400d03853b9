# N1090: A client could miss the API's refusal of an oversize body

**Found by:** `test_invalid_and_oversize_requests_are_refused`, once, on a loaded machine.

**Cause:** The API answered a declared size above 64 KiB at once, and closed the connection. A client that was still sending got a broken pipe instead of status 413.

**Fix:** It first discards a body of up to 1 MiB, as it did for a chunked one.

**Test:** `test_slow_client_receives_the_refusal_of_its_oversize_body`.
