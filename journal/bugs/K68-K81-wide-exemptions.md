# K68, K81: Wide exemptions of the simulator and the soak test

**Found by:** An independent reviewer (a model), by reading [the exemptions](../simulator-exemptions.md).

**Symptom and cause:** An exemption that is wider than the product needs can hide a broken promise.

**Fix:** A model read each exemption beside its count in seeds 1 to 5,200, which all pass. The verdicts are model-labelled.

| Exemption | Verdict |
|---|---|
| `P6_answer/agent_clock_jump` | It hid [K17](K17-clock-jump.md). Removed |
| `P4_read/migration_destination` | It lasted for the whole attachment, and now ends with the destination's first acknowledged write. 4 seeds need it |
| Ten with a count of 0, such as `probe_flush` and `revoked_destination` | Kept. Each describes a legal race, and `probe_flush` was needed by 3 seeds of 105,600 |
| `resize_attached/metadata_loss` | Kept, for 1 seed. The simulator writes a resize directly to etcd, which then loses it before any client has seen the size |
| `P5_new_attachment/metadata_loss`, `P5_refusal/metadata_loss` | Kept, although they last from a loss of etcd to the end of the seed. They excused two refusals in 1 seed, which was not examined |
| `P2_clean_end/generation_gap`, `unresolved_forced_attach` and `may_have_ended` | Kept. They apply often, because the checker does not know the outcome of an unanswered attach. The content is still checked |
| The others | Kept. Each applied in these seeds |

The soak test is unchanged and was not run. It still has only short partitions, and pauses its faults for an operation that takes over 45 s.
It therefore does not show that an operation completes under continuous faults.

**Test:** `HistoryCheckerTest.RejectsAllocatedZerosOfADestinationAfterItsFirstWrite`.
