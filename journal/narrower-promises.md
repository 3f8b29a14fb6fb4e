# Promises that are narrower than they were

The rule for 0.3.0 was to weaken no promise. A model that had written none of the fixes compared the manual with the list of what 0.2.0 promised, and
found these sentences narrower. In most, 0.2.0 said more than it did, and a test showed that. In the others two promises could not both hold, and the one
that guards data won. Those that still fail a user are among the README's known issues.

| 0.2.0 said | Now | Why |
|---|---|---|
| Only what is proven gone is `data_lost` | So is what a salvage cannot vouch for. Its files are kept | A mislaid disk and a destroyed one [look alike](withheld-steps.md). 0.2.0 answered the same, and deleted the files |
| After a salvage, new streams show nothing unusual | Past the parity, one that does not begin at 0 gets one `data_lost` | [No survivor knows](what-no-survivor-knows.md) whether it is new. 0.2.0 hid real losses |
| A salvage goes on once the living have answered | After a loss that `protected` does not cover, it waits for the dead too | They [may be alive, and serving](witnesses.md) |
| A voter may come back empty | It counts only once all have answered | Otherwise an acknowledged entry [can vanish in silence](what-no-survivor-knows.md) |
| A short list of calls waits for the disks | The list is longer | Each addition is something that a reboot [made the ledger forget](trusting-disks.md), after a caller had been told |
| Slow flash is used at once for a waiting reader | Other groups first get 3 s | Otherwise a quick group [sends every step through it](bugs/never_opened_group_held.md) |
| No backlog blocks the step that a reader needs next | With no flash, only if the need could be foreseen | A backlog cannot be dropped, and [nobody has declared the need](undeclared-needs.md) |
| Enough is kept free to lose a host | Backlogs keep it free. A step that a reader needs next may use it | The choice is between a certain deadlock and [a repair that may wait](promised-room.md) |
| A writer's calls take effect in order | A put that waits for room lets earlier steps' puts pass | Otherwise [one of the two must fail](bugs/k33_repeat_behind_next_put.md) |
| A stream remembers 4,096 aborts and gaps | Fewer, once all such lists take a quarter of the ledger | Full lists of all streams [would take 27 GiB](bugs/busy_ledger_refuses_unused_numbers.md) |
| A client has two threads, and three for large calls | And one for each job that could stop its lease | A lookup [cannot be interrupted](bugs/more_threads_than_promised.md) |
| `--flash` caps the folder | It can pass that by one file | The old file stays until [its rewrite is synced](bugs/released_steps_keep_flash_full.md) |
| Any part of an export can finish alone | Without part 0, only if there is nothing new to note | A stale index [brings rewound steps back](bugs/lone_part_leaves_stale_index.md) |

## In 0.4.0

| 0.3.0 said | Now | Why |
|---|---|---|
| A salvage needs no operator | Past the parity it waits for the disks, or for `--accept-loss` | Going on made [two histories](missing-disks.md) |
| A Python loop or block releases its step | Only `release()` does | [No inspection can tell](releasing-in-python.md) when a program has finished |
| An open that fails leaves the rank to its writer | It may have fenced that writer | A fence that could be undone needs [the line of earlier writers](one-owner-and-one-run.md) |
| A node whose device is missing rebuilds on what is there | It waits for a device, or for `--discard`, and the cluster is not protected meanwhile | What it wrote beneath the mount point was [covered by the mount](folders-and-mounts.md) |
| A dead rank is reported at most about 4.5 s late | Sooner in most jobs, but later in very large ones with many nodes out | Clients [take turns with the voters](renewing-through-voters.md) |

## In 0.5.0

Nobody listed these when they were made. A review of the manual's changes found them afterwards. None loses a step or gives a wrong value: each is a wait, or a refusal.

| 0.4.0 said | Now | Why, and what would restore it |
|---|---|---|
| No stream takes another's window | Only its next step and a declared window are safe | An undeclared window is a guess from past steps. Keeping it for a stream's largest step [deadlocked a commoner program](bugs/second_step_takes_room_under_shared_quota.md) |
| A reader declares a window for many open steps | For more than one | 0.4.0 deadlocked at two as well, in a full cluster. [Nobody has declared that need](undeclared-needs.md), and a backlog cannot be dropped |
| A repeated put succeeds | It may be `unavailable` while more of its nodes are out than the parity covers | 0.4.0 vouched for bytes that might be lost. For nodes that are dead, waiting is the only true answer. For those that recover, [asking them](bugs/repeat_waits_for_repair_of_other_step.md) would restore it, and that bug is open |
| The last three freed steps are remembered | Not by a dormant stream, nor if they were freed with their catalogs away | 0.4.0 did not remember those either. Their records are what had to leave the ledger. The repeat gets `already_freed`, and nothing is delivered twice |
| `fill_timeout` covers the gaps between a step's puts | Also those between one rank's | With one clock for a step, other ranks' puts [hid a dead rank without bound](fill-clocks.md), which broke the fifth promise |
| A rank that hangs is late after `fill_timeout` | After 10 s at the earliest, if it hangs inside a call or just after `backpressure` | A rank that waits for room in another stream is not late, and its client may pause that long between tries |
| An upgrade in place needs only a pause | It needs every node up | With one of three nodes dead, an upgrade once had no leader for 40 s. That was not traced |

The manual's ensemble reader releases the steps that a rewind brings again. An `Open` that waits behind its own consumer's steps still only waits. Failing it would be a guess, since another thread or process of
that consumer may be about to release them.

## In 0.6.0

Most of these put a refusal or a wait in the place of a guess.

| 0.5.0 said | Now | Why |
|---|---|---|
| Programs of 0.4.0 and later go on working | They need the new library | [Names and sizes](programs-of-other-releases.md) are fields that they do not send |
| Most launches need no name | All of several processes do | [No rule can tell](named-writers.md) two unnamed copies from one model |
| A new run that repeats an unfinished step finishes it, in any order | It is refused, and told the old name, if it adds to the step and its repeats are 5 s or a fill timeout behind, or if a rank adds before it repeats its own part | Those are the calls of a relaunched stage, which will never repeat |
| Two clients of one process are two copies | They are one run, unless they give names | A program that fills its steps alone needs no name, however many clients it has |
| A reader's rank runs on through a growth, and keeps its releases | It is refused, opens a reader with its size, and may read again | [Releases of two sizes](readers-sizes.md) must not count together |
| A script may hand its consumer to a program and go on | It confirms first | A hand-over and a second reader look alike |
| An ADIOS2 writer needs no parameter | It needs `EndOfStream`, and some restarts need a name | [One `Close` had two meanings](bugs/adios2_first_close_ends_reader.md) |
| With `EndOfStream=Exit`, a stream ends in `MPI_Finalize` | It ends at an exit with 0, so a program that waits for its reader in between needs `Close` | A failure after `MPI_Finalize` passed for a clean end |
| Zarr's tools read every exported array | Not a huge, nearly empty one of integers beyond 2^53 | [xarray would round it](what-xarray-misreads.md) |
| Most nodes with a new `/dev/shm` go on by themselves | Within one boot they wait for consent, unless they had stopped with no step only in memory | [The steps may still be on those hosts](proof-of-a-reboot.md) |
| Steps in a `/dev/shm` that ended with its container are `data_lost` at once | Past the parity they are `unavailable`, until they are released or `--accept-loss-after` has passed | [Memory that is out of sight](bugs/unseen_memory_is_called_lost.md) looks the same |
| A subscriber opens a step on flash while the disks fail | That waits, as its release does | A reboot forgot the open, and a later `max_lag` skipped the step |
| A damaged voter that returns to an original and its copy is mended | They tie, until a copy on disk or an operator settles it | [A copy is no witness](copies-as-witnesses.md) |
| Steps on an overlay over a disk are durable | They are not | Nothing shows [what lies beneath an overlay](flash-history.md) |
| Ended steps' files give way on full flash | Puts wait until the end is on disk | Otherwise a failed abort cost a durable step |
| A restore waits for the fill timeout of a silent writer | It fences it after about 2 s | The close that it advised [ended consumers](fates-of-steps.md) |
| An archive that joins late exits with 0 | With 1, unless it is told to leave those steps | A script took that for a whole archive |

## Where the manual promises less than was asked for, and stays so

| Limit | Why there is no fix |
|---|---|
| A second loss is covered only once `status` says protected, and three domains are not repaired until a node comes | One parity covers one loss, and a rebuilt fragment needs a domain outside its stripe |
| How long a put waits is not promised | Room comes only from a release or from flash. The other choice is to drop a step |
| A silent reader's pin ends after 3 s, and observers pin nothing | A dead reader would otherwise hold memory for ever. An evicted step is still read, from flash |
| The sizes for a step of 2 TB are arithmetic | No machines of that size were to be had. The manual says so |
