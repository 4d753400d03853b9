# Design review

A model-labelled review of the code as a new maintainer meets it, at `d96a349`.

## Problem and method

Many features had been added side by side, and nobody had read the result as a whole.

| Depth | Code |
|---|---|
| Read | `format`, `transfer`, most of `agent`, `cli`, `controller` and `base`; in `volume`, `storage` and `metadata` the paths that open stored data, admission, cleaning and repair |
| Searched by script only | The rest, and the tests: includes between layers, repeated runs of six lines, repeated function names and constants, declarations without a use, the first word of every function name |

No layer imports a higher one, also inside `cli`. Of 120 repeated runs, 117 only share a shape, such as lists of constants or
message fields; the other three are lists of overrides and one test. So the search found none of the duplicates below. They
are short or differ in their names, and only reading found them.

## Changed

| Finding | Change |
|---|---|
| `SnapshotCoordinator` had three jobs, and one struct for the state of two | `SnapshotCoordinator` accepts changes and keeps parents, `SnapshotDispatcher` finds or hosts the writer, `SpaceReclaimer` works in the background |
| `attachment_manager.cc` mixed requests with the stop and restart of the agent | `attachment_manager_resume.cc` |
| Volumes and snapshots each had the connection limit and the wait for a disconnect | `agent/client_connections` |
| Commands were registered from three files, and found their parent by name, so the order of calls mattered | `command_tree.cc` builds the tree and passes the parents |
| Twelve volume commands shared one file and 19 arguments, and called into the snapshot commands | `volume_commands`, `attachment_commands`, `salvage_command`; the operations are in `cli/operations` |
| `disk_commands.cc` held the procedures for adding and retiring disks | `operations/disk_changes` |
| `admin_commands` was named after a page of the manual, and held a progress printer | Removed |
| The key file code also created clusters | `config/cluster_setup` |
| Two file descriptor classes; two directory syncs; three computations of the retry delay; a second enumeration parser; repeated aliases, constants and `--yes` options | One of each |
| `delete_snapshot` in `cli` had no caller | Removed |
| `agent.undurable_operations_max`, `absent_delay` and two relay thresholds were configuration keys that nothing set | Removed before a release makes them permanent. The simulator still varies the values |
| `cluster.tls` did not say why it is off | It does |

For the first three, 100 simulator seeds give the same counters before and after, including all 11,689,653 events. The
`--help` pages of the moved commands have the same lines, except for one that was wrong. One difference is intended:
the mark of a reclaim that found damage now ends with its task, and not up to a second later.

## `volume attach --force` does not ask

| Option | Against |
|---|---|
| Require `--yes` without a terminal, as `volume delete` does | Scripts use the command without `--yes`, and would fail |
| Ask only on a terminal | A failover script that an operator starts inherits the terminal, and would stop at each volume |
| **`--force` is the confirmation** | Nothing warns who types it unprompted |

The refusal without `--force` now says what it discards, as the option's help does.

## Left

| Finding | Why |
|---|---|
| `AttachmentManager` is one class in three files | Attach, resume and migration change one slot under one mutex. Three classes would each need all of it |
| `cli` imports functions of `agent` and `controller` that only update etcd | The direction is right. A layer for these transitions would move much code and remove none |
| Three retry loops: commands, transfers, background tasks | Their deadlines start at different events |
| Several limits on listed names (3, 5, 10) | Each fits its line of output |
| The parser of sizes and durations | The contract has `G` as 2^30 beside `GB` as 10^9, and durations in days; neither CLI11 nor Abseil parses both |
| `bench` has its own socket class and error helper | It blocks, on purpose, and shares no I/O code with what it measures |
| `nbd_protocol` has an encoder and a constant that only tests use | They sit beside their decoders, and the fuzzer needs both directions |
| `get_failure()`, `failure_` and `first_failure_` in `volume` are a `Result`, so they are true while nothing has failed | The worst name found. It should become `check_health()`, in files that were being changed at the same time |
| `Volume` also holds the admission rules, and their reasons are strings that `health_evaluation.cc` compares | An `Admission` class and an enumeration would be clearer. It is the hot path, which was being measured |
| Two quorum rules, in `column_survey.cc` and `membership_plan.cc`, and a literal 3 in `Volume::get_status` | They are one line each, and their shared place is `base/ids.h`, which every file includes |
| `ExtentTable::account`, and the properties `acknowledged` and `refused` of the history checker | Vague names, in code that was being changed at the same time |
| One etcd record of a newer format stops a starting agent from resuming any volume | It cannot tell whose volume that is. The compatibility policy writes such a record only after every daemon reads it |
| Tombstones, their archive, the rebuild state and the scrub position have no version field | Their values are a word or a list of ids. Another layout gets another key |

## Fixture

| Option | Result |
|---|---|
| etcd's data directory | Not built: it would tie the fixture to one etcd release. The keys are stored as text |
| Start the fixture as it is | Not built: its records name ports that another cluster may own, with the same key if that is a second copy. The test moves the ports and uses a new key |
| Six columns for every volume on 16 MiB disks | The generator hung once a seventh volume was added. Probably the grants had become too small to acknowledge a write without the servers. Two volumes now have one column |

All refusals of newer versions worked as they were. The tests needed no change in the product.

## CI time

The stages already use all cores, except for the process tests, which need a quiet machine (725 s), and the unit tests
under the sanitizers, where one process ran for 282 s (ASan) and 162 s (TSan). Those three executables now run in shards;
in the release build the longest shard of the scenarios takes about a fifth of their total. Running further stages beside
each other would only divide the same cores.
