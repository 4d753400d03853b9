# N820: each vhost-user-blk connection occupied a core

**Found by:** A profile of the volume's thread, in which `Session::receive_messages` had 30% of the samples. No release has it.

**Symptom:** At 50 writes/s the thread used 100% of a core. Its poll of the connection's socket failed at once with `EBADF`, for a descriptor of -524822848.

**Cause:** g++ 12.2 at `-O2`. Its basic-block (SLP) vectorizer combined the two words of a `shared_ptr` before the first of them was loaded, so the
code read through whatever the register held. With `-fchecking`, the compiler reports `definition in block 63 does not dominate use in block 2`.
A loop around a `co_await` has two entries, and GCC's PR 111387 describes a fault of this pass in such loops; that it is the same fault was not verified.
Any coroutine can be affected after any change, and a stale register could as well become stored data.

**Fix:** `-fno-tree-slp-vectorize`.

**Cost:** Not measured. The pass was off at `-O2` before GCC 12, and checksums, ciphers and copies use libraries or intrinsics.

**Test:** `tests/regression/test_idle_connection.py`.

## Temporaries in a co_await

g++ 12 also destroyed a default argument twice, which [corrupted the controller's heap](../mirroring.md#what-went-wrong), and only a comment warned of it.
A program that records each construction and destruction shows the pattern, at `-O0`. In a full-expression with a `co_await`, these are miscompiled if they have a non-trivial destructor:

- An aggregate that is initialized by braces or parentheses with values, or by `{}`, also as a default argument or for a reference. Default member initializers do not matter, and `T()` is correct.
- A named aggregate with the `co_await` inside its braces.
- A closure.
- The result of `?:`.

**Fix:** CI's `tidy` stage rejects them with clang-query (`tests/compiler/check_coroutines.sh`). The code had no instance. The query cannot tell whether the members of a named aggregate
have trivial destructors, so it rejects any with a member of class type.

**Cost:** About 1,600 s of CPU time in CI, on 24 jobs.

**Not covered:** Code that Clang does not compile, and other faults of the compiler. No build uses `-fchecking`.

**Test:** The script first checks the query against the examples in `tests/compiler/miscompiled_coroutines.cc`. Built with g++ 12.2, that program reports all eight faulty examples and none of the five others.
