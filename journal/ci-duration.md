# Halving the duration of CI

`.ci/run` took 44 to 52 minutes on 32 cores. Most process tests ran three at a time, because more saturate one disk, and the sanitizers, seeds, models
and fuzzers began only after them. All figures are from a Zen 3 VM, and those of the options from a loaded one.

## Where the time went

| Part of commit 77667fd | Cost |
|---|---|
| Release build, 599 steps | 5,580 CPU seconds. The sanitizers take 1.6 to 1.9 times as long per file |
| clang-tidy | 17 to 39 s for each of about 520 files |
| 793 process tests | 7,080 s in sum on tmpfs; the longest takes 210 s |
| 5,200 seeds | 0.8 CPU seconds each |
| Models | 185 CPU seconds |

25 minutes are 48,000 CPU seconds, so running the stages side by side was not enough: compiling had to cost less.

## Options

| Change | Gain by itself | Kept |
|---|---|---|
| Process tests on tmpfs, with 14 workers | All pass in 9 minutes | Yes. tmpfs accepts unaligned direct I/O, so twelve files stay on the disk, with three workers |
| `FIRN_FIELDS` as templates. Each file instantiated 500 tuple classes for messages that it did not use | 11 to 24% of three sampled files | Yes |
| A precompiled header of libraries | 1.2 to 2.9 s per file | In the release preset |
| One that also has the RPC headers | 1.6 to 2.4 s, after the templates | No: the same gain, and each change of a message rebuilds everything |
| Unity builds | 11 files of the controller: 45 s instead of 153 s | In the instrumented presets. What ships is still compiled file by file |
| Unique local names, as unity builds usually need | | No: about 80 collisions, most of them constants such as `kRetryInterval`. CMake instead groups files whose names differ |
| clang-tidy on those groups | 12 files in 30 s | Yes. Four checks and the warnings about unused declarations need the main file, and run in a second pass |
| `-O1` for the sanitizers | 12 to 30% | No: their simulations would be slower |
| jemalloc or huge pages for the compiler | None | No |
| ccache | Nothing on a cold cache | Yes, for repeated runs |

The stages are not pinned to cores. The process tests use theirs in bursts, so the other stages run at idle priority on all of them.

## Result

The first complete run, from a cold cache and beside other load, ended its `test` stage after 935 s and its instrumented builds after 1,052 s. clang-tidy had waited for those
builds, whose last steps leave most cores idle, and ended after 1,478 s; it now follows the seeds instead. The two sanitizers' simulations ran
one after the other and ended later still, so they now start together.

With 16 workers, a development cluster drew the port block that held another worker's libvirt migration ports, and that migration failed. Those ports now lie below all blocks.
Since credits, `test_full_volume_recovers_and_is_emptied_by_discard[400]` takes 640 s instead of 210 s, because each of its writes waits for disks of 400 ms. It bounds the `test` stage.
