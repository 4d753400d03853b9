# N1622: An activation with more connections broke the constant path

**Found by:** an independent tester (a model), who tried to break the fix of N1520.

**How it showed:** `activate --constant-path`, repeated with `--max-connections 2`, ended the attachment and then failed until a deactivation.

**Cause:** That fix replaced an unused attachment although the path links to it.

**Fix:** An attachment with an alias is reused with its limit, as in 0.2.0.

**Cost:** None.

**Test:** `test_repetition_with_more_connections_keeps_the_attachment`.
