# N1000: A guest stayed paused after a long outage of its agent, with QEMU 10

**Found by:** Three tests of the service, run with QEMU 10.0 and libvirt 11.3.

**Symptom:** The service resumed a guest that an I/O error had paused. The guest paused again at once, and stayed paused although its disk had reconnected.

**Cause:** QEMU had not reconnected yet, so the repeated request failed. It can then send the event `STOP` before `BLOCK_IO_ERROR`, and libvirt records the reason "unknown".
The service asked QEMU for the reason only if it had not yet seen that process run.

**Fix:** It also asks whenever libvirt has no reason.

**Cost:** One monitor command per second for a guest that was paused through its monitor.

**Test:** `test_service_asks_qemu_again_after_a_pause_without_a_reason` in `tests/regression/test_libvirt_resume_state.py`. With the real versions, which do not always order the events so: `test_service_resumes_a_guest_whose_save_failed_while_its_agent_was_down`.
