# N1232: a forked column bypassed `--accept-fork`, and the rebuild kept the wrong history

**Found by:** an independent tester (a model).

**How it showed.** With two memberships of one version and one common member, the rebuild often succeeded without the option. With or without it, the volume then lacked the common member's writes.

**Cause.** The survey kept whichever membership it saw first, and only the fence noticed the other. The fence asks only the write set, in which the holder of the other is absent.
That holder then joined with its replica, and its root, of a higher generation, replaced that of the common member.

The first guess was that restarted members adopt a peer's root before the rebuild. They do not: a disk rejects other members in its own version.

**Fix.** The survey records a fork that it does not merge, and the volume is deferred in any order of the disks. That is the rule that `without_fork_intersection` of `spec/witness.pml` checks.
With `--accept-fork`, the rebuild drops each replica whose membership contradicts the common member's own. The replica that agrees with it stays, so an interrupted rebuild can be repeated.

**Cost.** `--accept-fork` destroys the other history of that column at once. Two histories with different versions are no fork that a rebuild can see.

**Test.** `ForkOnOneMemberTest` in `tests/simulation/scenarios/forked_membership_test.cc`.
