# A rank has one owner, and a step one run

Since 0.6.0, [a run is named, and not guessed](named-writers.md). What this page says of launchers, clashes and withheld steps is history.

**Problem.** A rank could have many live writers. The ledger kept the earlier ones in line, and handed the rank back when the later one ended or fell silent.
Each fix of that bred the next bug, and three stayed open, because a pause looks like a death:
[paused_writer_passes_for_dead](bugs/paused_writer_passes_for_dead.md), [older_paused_writer_keeps_rank](bugs/older_paused_writer_keeps_rank.md) and
[older_writer_ends_stream_without_pause](bugs/older_writer_ends_stream_without_pause.md). All of it existed so that `sluice put` could borrow a running model's rank. And since any writer
could put, two copies of a model under one stream name [made a step that was half of each](bugs/two_members_mix_in_one_step.md).

**Choice.** An open fences the rank's earlier writers for good, and `sluice put` takes no rank. A step takes no put that may be of a second live copy.
[The manual](../docs/runs.md) has the rules.

## What a put carries

| Option | Verdict |
|---|---|
| The writer's random token | It adds 9 bytes to every commit in the log. And a dormant stream keeps no tokens, since its record is shared by all streams that ended alike, so it could not tell its paused owner from a fenced writer |
| The entry in which it opened | The same for dormant streams: it differs for every rank |
| **The count of the rank's opens, its tenure** | One byte. It is alike for neighbouring ranks and for the members of an ensemble, so a dormant stream keeps it as one run of ranks |

A fenced writer's repeat of a put that the step holds still succeeds. Otherwise a put whose answer was lost would be called refused, though readers get it.
Its request for room declares nothing, or a refused put would leave an empty step for readers to wait for.

Two opens that had looked at the ledger in the same entry could take the rank from each other through late copies. So a lease records the entry in which its
open was applied, and an open that looked earlier must look again.

## Opens that fail

A failed open used to give the rank back. That needs the line of earlier writers, and a writer that was told `fenced` would have been unfenced. Now the withdrawal restores only
how the rank stood: closed, detached, unopened, or lost. A rank whose writer was running is lost after a lease. At first it was lost at once, and the history check found readers told so
while the producer was only repeating its open. This narrows a promise. An open that fails can stop the writer that it was meant to replace.
A second phase would not help, since its answer can be lost as well. Fencing at the first put would let the old writer go on after the new open has returned.

## Telling a second copy from a restart

The first guess was that fencing and names would do. Each of these histories defeats a simpler rule.

| History | Defeats |
|---|---|
| The copies start together, and each is the last to open half of the ranks | Fencing alone. Both owners are legal, and no put precedes an open |
| The first copy puts rank 0. The second opens rank 1, and puts it | Fencing alone. It is exactly a restart, but for the old writer being alive |
| The same, but the first copy hears `fenced` and aborts | "Refuse a second run while the first is alive". The fence has made it dead |
| One model is started by two `srun`s, or one rank is restarted by a new one | A launcher's name as the run |
| One launch holds several members | Trusting equal launcher's names |
| The second copy is refused at its open, and the first keeps the rank | Nothing, but it does not help: each copy is then the first to open half of the ranks |

So the evidence is the fenced writer itself. Its successor waits until that one's lease lapses. If it calls first, it tells the ledger so before its program
hears the error, and that record outlasts it. One such rank speaks for all that were fenced, since the others are about to be killed.

The first design also took a renewal of the fenced writer's lease as proof of life. A paused gateway can deliver a dead process's renewal at any later time, so a node's fault
would have turned an honest restart into `conflict`. Now a renewal only prolongs the wait, and ending a hung process lets its replacement go on.

At first the ledger kept one fenced writer for each rank, the latest. So a second copy that was killed and restarted within its lease made the ledger forget the live first copy,
and then finished its step: a reader got values of both. Keeping the earliest fails likewise when that one is the dead one. Now each must lapse.
Keeping all of them let 10,000 opens of one rank outgrow the stream's share of the ledger, so a rank keeps its earliest 63 and its latest.
An open drops those of its own client or given name, for a client that took its rank back used to wait for itself.

Names add what the fence cannot see: copies that have not yet opened a common rank. A launcher's name counts only if the launch has as many processes as the step has ranks.
Asking also for the same number, or for ranks that equal the launcher's, would spare a model of two large launches one variable, but would leave models with a few output ranks unprotected.
A refusal that names the variable is the smaller harm. The variables were checked against Open MPI's and Flux's manuals and Slurm's source, and tested by setting them. Open MPI and Slurm also run for real in `tests/slurm`.

**Cost.** A rank that is restarted before its old lease is lost waits about 2 s from the old process's last renewal, unless both name the same run. A lease takes 8 bytes more.

**Elections.** A new leader does not inherit the clock of a fenced writer, as it does those of other leases, and nothing caps the wait. So elections that follow each other within 2 s would hold the
successor for as long as they go on. The history check found this when a limping leader was replaced 1.7 s into such a wait, which then took 5.0 s. Of the 3.0 s after the election, 2.5 are the lease and
its slack, and the rest is not traced. The check then allowed the 2 s, and up to 6 s more for elections. The warden was left unchanged: a cap there could take a live copy for dead, so it needed a test of its own first. Short terms were [later made to add up](bugs/elections_hold_restarted_rank.md), and [the 6 s are gone](loosened-tests.md).

**What no rule can see.** Unnamed copies whose different ranks complete a step before either opens a rank of the other make the same calls as one model that was started by hand.

## Finishing another run's step

A dead run's step used to be open to any other, which [mixed two runs](bugs/mistyped_rewind_mixes_two_runs.md) whenever a rewind was forgotten. These options were weighed by reading, and the last was built.

| Option | Verdict |
|---|---|
| Guess better whether the first run lives | A dead run's values differ just as much |
| Bar the step once a repeat has conflicted | The rank that finishes the step may come before the one that conflicts |
| Never let a second run in | A restart with the same values needed no rewind before |
| Hold the last seal until the old puts have been repeated | A thread or a script that puts its ranks in turn would wait for itself |
| **Take that seal, and count the ranks with unrepeated puts as missing again** | Any order works, and readers are told of the ranks that matter |

The ledger counts for each run apart, since a repeat may come while the first run still seems alive, and must not take the step from it.

A complete step of unnamed copies was at first still served after they were found out. Its history is also that of a sound model whose second copy came later, and withholding it would deny that model's only results.
It is now [withheld until a rewind vouches for it](bugs/unnamed_copies_complete_one_step.md).

## Why no rank adopts a part

That rule stops [a stage whose ranks cannot repeat](bugs/relaunched_stage_strands_sealed_step.md), because they have released their input, unless its launches share a name. For a while such a rank adopted its part by going on.
The rows that say "mixed" were built, and the others weighed by reading.

| A rank adopts its old part when | Verdict |
|---|---|
| It closes, or closes at the end of its input | Mixed. It may have given up before its put |
| It begins a later step, or waits for one's room | Mixed. It may put the earlier step next |
| It seals a later step | Mixed, likewise |
| It does so while it has an input step open | A model that reads its forcing does too |
| It does so, and had released that part's input after the put | So has a model that reads steering messages. It also needs a note for each rank and step, which clients of 0.4.0 cannot send |
| Never, but its input is given to it again, so that it can repeat | The input may be freed by then. And a consumer would get a step that it has released |
| **Never. The stage and its readers are told, and its user accepts the part** | A wait loses nothing, and a mixed step cannot be taken back |

## What came before

[new_stream_called_lost](bugs/new_stream_called_lost.md). A writer may say its stream's first step. The step that it follows would say no more, and a restarted
program always knows the first, so there is one option. For programs that say nothing, no answer is right in every history:

| Default | Verdict |
|---|---|
| **They go on with a lost stream** | A new stream that counts from 1 is reported once, but no loss is silent. The message calls it a doubt, and names `first_step` |
| They begin a new one | A script that outlives the loss of every disk passes over its lost steps in silence |
| Refuse the put, and ask | Never wrong, but it stops every new model after a disaster |
| New if a copy of the ledger with other streams survived, and otherwise lost | Built first, and taken out. That copy lacks the streams that began after it was written, and their readers passed over lost steps in silence |

A false doubt costs a reader one more call, and a writer can prevent it. Nobody can make up for a loss that was never reported.
