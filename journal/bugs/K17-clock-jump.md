# K17: A forward jump of the successor's clock shortened its lease wait

**Found by:** A reviewer (a model), by reading the simulator's exemptions. Reproduced in the simulator, not with processes.

**Symptom:** With a jump of 3 s during an attach, the successor served after 0.5 s instead of 2.2 s. A stale writer that is cut off
could still answer for the rest of its lease. It could save nothing.

**Cause:** The wait was one timer on `CLOCK_BOOTTIME`. Setting the time does not move that clock, but a faulty clock source can.

**Fix:** `LeaseWait` samples the clock every 20 ms, and counts at most 50 ms of each interval. It waits 50 ms longer, which covers one jump.
The simulator's exemption `agent_clock_jump` is removed, with the unit test that counted it.

**Cost:** An attach after an unclean end takes 50 to 70 ms longer. A stall of the agent's thread during the wait extends it.
Each further jump within one wait uses up to 50 ms of the 200 ms that allow for different clock rates.

**Test:** `AgentTest.ClockJumpOfTheSuccessorDoesNotShortenItsLeaseWait`, which fails without the fix.
