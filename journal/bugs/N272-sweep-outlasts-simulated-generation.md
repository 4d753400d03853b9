# N272: a sweep outlasted every simulated generation

**Found by** a developer (a model), with simulator seed 2270004009 of 75d5f41.

**Symptom.** `liveness: expected that all replicas are complete: column=0 changed`. An idle clone renewed its generation every 1.8 s.

**Cause.** That seed gives a generation 380 extents of 32 KiB, and has records of 1 KiB, whose padding no sweep can free. A sweep ends after
five fruitless passes in a row. Those used up the generation, and the next one counted from zero. In the product, a generation has 2^31 extents,
and no setting changes that. With a longer generation 50, patched in for one run, the sweep ended after three passes and the seed passed.

**First decision.** No fix. Longer generations would give all other seeds with snapshots fewer renewals, and passing the count
through a renewal would add code for a case that the product cannot reach.

**Second seed.** A developer (a model) found the same with seed 4100004441 of 3bc7c36, where an idle volume renewed its generation every 0.9 s.
It has records of 1 KiB, and a generation of 220 extents of 16 KiB. With a log line patched in, the sampled generations each had five reference scans,
with 1.2 to 1.3 MB of garbage at each, and were renewed before the sweep could give up. In three runs the volume got full-length generations from
262170, 262200 or 262230 on. The sweep then gave up after 7, 7 and 11 scans, within 1.7 s, and the seed passed each time.

**Third seed, and the fix.** Seed 4109008452 of 06390f1 failed in the same way, with records of 1 KiB and a generation of 220 extents of 16 KiB: two idle volumes
renewed their generations every 1.6 s. The checker is right, because an idle volume must come to rest. A renewal now passes `SweepState` to the next generation: the
progress of the running sweep, and the excess that the last one left. The product gains too, because a widening is a renewal, and repeated the fruitless passes.
No random draw changes before the first renewal with a sweep, and the seed passes. `RenewedSweepTest` fails without the fix.

**Shorter generations.** With 20 extents instead of 40, the volume still never came to rest. The guess that a single pass did not fit was wrong: a trace showed the sweep ending every 3 s, and the next starting one idle delay later.
A new generation counts as busy for that delay. So the sweep ended under a busy volume's allowance, and the excess then seemed to grow. A sweep that a renewal has interrupted now continues only after the delay. The test runs with both sizes.
