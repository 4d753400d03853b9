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
