# K25: Volume data crossed the network unprotected by default

**Found by:** Already recorded by the developers (models).

**Symptom:** Anyone on the path could read and alter it, although the trust model trusts nobody there.

**Cause:** `cluster.tls` was off by default, for speed.

**Fix:** It is on by default. A connection is encrypted if either side asks for it, which all releases support, so daemons can be upgraded
in any order. `firn dev up` turns it off for a new cluster on loopback.

**Cost:** See [the cost of the fixes](../cost-of-fixes.md).

**Test:** `ConfigTest.TlsIsOnUnlessItIsTurnedOff`.
