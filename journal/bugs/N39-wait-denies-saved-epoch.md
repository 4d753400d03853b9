# N39: `volume wait` denied an epoch that `sync` had reported, and failed at a second restart

**Found by** an independent tester (a model), migration part.

**How it showed.** A `sync` during a detach reported one epoch more than the detach recorded. A `wait` that had been pending for over 30 s
since one restart of its agent failed at once at the next.

**Cause.** A volume that had stopped serving still closed epochs. The command's deadline was set at the first error and never reset.

**Fix.** Once an attachment stops serving, also for a stop of the agent, `sync` waits for all acknowledged writes and closes no epoch. The deadline is
reset when the agent has served the request again for a second.

**Cost.** None.

**Tests.** `test_wait_confirms_the_epoch_of_a_sync_during_a_detach` and `test_wait_continues_through_a_second_restart` in `tests/regression/test_recovered_epoch.py`.
