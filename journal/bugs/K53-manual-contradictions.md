# K53: The manual contradicted itself in 19 places (partly fixed)

**Found by:** The review that listed the promises of commit 5078e2d (model-labelled).

**Symptom:** One page promised what another excluded. For example, `volume sync` "returns when the write is on three disks", but
it returned with two. `docs/guarantees.md` did not say that its runs are of earlier code.

**Cause:** Pages were changed one at a time, and summaries omitted the conditions of the detailed pages.

**Fix:** The stronger statement stays, unless it conflicts with the brief, another promise or compatibility. Two rows remain open.

| | Subject | Decision | Why |
|---|---|---|---|
| 1 | Copies after `sync` | Text: `sync` returns when the write is saved, which is on two disks while no column has three | Always three conflicts with the promise that three servers keep writing with one down. The write survives the loss of either disk, as the brief requires |
| 2 | Four servers | Text: the summary has the conditions | A width of 3 is one column, and three racks leave no third domain when one fails, so the unconditional statement conflicts with the promises of width and placement. A third copy also needs space |
| 3 | Overwrites when full | Text for snapshots and for a waiting write. **Open** otherwise (K36): the architecture keeps its promise | A snapshot must keep the old data, and the brief's prefix forbids passing a write. Scattered overwrites on a full cluster should proceed, and can still wait |
| 4 | Trims and flushes when full | Text: they wait behind a waiting write, and `fstrim` is advised only for other guests | Passing it broke the brief's prefix (K12). At a quota, a trim now releases the write (K32) |
| 5 | Reads behind a waiting write | Stronger statement: they pass it | The weaker one was wrong; see `ConnectionOrderTest.OnlyReadsPassAWaitingWrite` |
| 6 | The import mark | Stronger statement: it comes from the disks | The weaker one was outdated. The root holds the mark, and `derive_import` restores it. On real processes, an interrupted `import --replace` stayed unattachable after a rebuild, and after a restore of an older backup |
| 7 | Settings after a loss of etcd | Stronger statement: a finished `volume set` survives, as does a resize. **Open** for the last attaches, detaches and deletions (K9) | The commands store the label on two disks before they return (K9, K10) |
| 8 | Stable meanings | The rule stays, and the policy names the keys for which 5078e2d broke it | That commit is released, so restoring the meanings of 0.1.0 would break the rule again |
| 9 | Format versions | Text: the policy names the widened root, and the RPC page the added fields | 5078e2d has stored such roots, and would refuse a new version during an upgrade. Volumes now widen only after 0.1.0 is gone (N75) |
| 10 | Server start | Already resolved: `docs/repair.md` lists every refusal | A newer or foreign disk must be refused, by the compatibility policy. N68 removed the wrong refusals |
| 11 | Guest I/O errors | Text: an NBD guest pauses, also after its `reconnect-delay`. A vhost-user-blk guest gets the error of an unreadable range | Such a read is promised to fail with EIO, and with vhost-user-blk the reply goes to the guest without passing QEMU |
| 12 | etcd encryption | Already resolved: the pages promise it for `https` endpoints, which `cluster init --etcd HOST` sets up | Existing configurations with `http` must keep working |
| 13 | Confirmation | Text: the man page and the command reference name both exceptions | Documented scripts run `attach --force` and `firn bench` without `--yes` |
| 14 | Repetition | The API's statement stays. Its page names the errors that a repetition returns | A repeated snapshot creates no second one, and the API renames by id. Only the command `rename` takes a name |
| 15 | `declare-lost` | Stricter condition: the other member lacks no blocks and is not catching up | The code requires it (N16) |
| 16 | Atomic trims | Stronger statement: atomic at any size | Both front ends make one operation of a trim |
| 17 | A full disk | Text: "full" is the writer's state, and `disk_full` the problem of over 90% live data | Two thresholds had one name. No behaviour was in question |
| 18 | Waits of `status` | Text: the changelog has the condition of `docs/scaling.md` | A shorter wait for a daemon that the controller still reaches would report a slow one as down |
| 19 | Undecodable records | Text: `df`, `scrub` and `disk drain` name the record and continue, and commands that depend on it fail | `test_newer_record_is_neither_changed_nor_taken_for_a_deletion` checks which commands fail |

**Cost:** None. Only text changed.

**Test:** None for the text. The decisions rest on reading the code and the named tests. The open rows have the expected failures
`ScatteredOverwritesContinueOnAFullCluster` (K36) and `test_rebuild_keeps_a_detach_that_no_label_has` (K9).

**Review (model-labelled):** A developer who wrote none of these changes read the table and the changed text. Each weaker statement is forced by
the brief, another promise or compatibility. The two open rows are in the README's known issues.
