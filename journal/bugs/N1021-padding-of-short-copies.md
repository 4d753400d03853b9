# N1021: An idle volume kept half of its size in padding (fixed)

**Found by:** Fresh draws of `IdlePaddingTest.ReclaimsThePaddingOfCompactedVictims`, of which 19 of 53 failed.

**Symptom:** After many victims with 4 to 8 KiB of live data, an idle volume stored 1.46 to 1.52 times its live data, although its allowance is 1.2.

**Cause:** A cold extent was cleaned again only if full records would have needed under two thirds of its blocks. Those had 44 of 64 KiB live.

**Fix:** The limit is five sixths, after adding one block. For extents of 4 and 8 blocks that is the same as before, so their copies still end. The scenario stores 1.28 to 1.31 times its data, with its open extents.

**Wrong guesses:** Open extents; but twice the data gave the same ratio. And a limit of three quarters, which those extents met exactly.

**Test:** That scenario, with other values of `FIRN_SCENARIO_SEED`, and its stricter limit of 1.4.
