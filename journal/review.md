# Reading the client and the ledger whole

**Problem.** Reading changes one at a time misses faults that lie between them.

**Choice.** Read the client, the ledger, the node and the bindings from end to end, and write a failing test before each fix.

Earlier reviews read changes. This one read the ledger, the client, the node and the bindings from end to end, and
looked for wrong answers and silent waits. It found none in the ledger or the node. All that it found lay where the
simulator does not go: in the handles, and in the bindings. Each had a failing test before its fix.

| Fault | Effect | Fix |
|---|---|---|
| A dropped writer or pin was reported once | If the cluster was down just then, the live client renewed the lease for ever, and readers got `not_yet` in place of `producer_lost`. The two go together: an outage is a likely reason to drop a writer | The session retries until it is heard |
| A `Next` was cancelled after it had failed | The reader counted a rewind, or a step given up, as told | Undoing an open covers its errors too |
| Ctrl-C came up to 100 ms before a step | The call succeeded, Python raised, and the reader never offered the step again | The hook is polled as an open ends, and undoes it |
| A non-blocking put had an invalid declaration | It failed before the session saw it, so the next seal left a hole | The session refuses it |
| Python raised an earlier put's timeout as retryable | Repeating the call that raised it succeeded, without the earlier step | It is the cause of a `CancelledError` |
| Python's check for masks went by the exact type | `numpy.ma.masked` was put as 0.0 | Subclasses count |
| Nor did it look into lists | Masked rows were put bare | It does |
| Python's reader read its cached declaration twice | With two threads, a step could get another's shapes | It reads it once |
| Python's declarations were equal whatever their groups' order | Equal ones could conflict | The order counts, and the error says so |
| Fortran passed negative numbers on | Retiring rank -1 retired the whole group | They are refused |

## Options not taken

- **Keeping an interrupted step in the Python reader,** for its next call. It would stay pinned, and go stale at a
  release or a rewind. Undoing the open leaves no new state.
- **Turning the reader's epoch back** after an unseen rewind. Two unseen calls would turn it back twice, so the error
  is kept and told again instead.
- **Sorting the groups of a declaration.** Readers would see another order than was declared, and a writer's
  comparison with its last declaration would miss at every step.

## Left as it was

A failed `OpenWriter` could still attach its rank, and a lost rank stayed lost when later steps left it out. Both were
[fixed later](failed-and-concurrent-calls.md).

## After the round on memory traffic

A reading of that round's changes found three faults, none of them in the streaming, the pipe or the corking.

- **Two dropped opens.** Each hears of one rewind, and a reader kept only the last for its next call. So rewinds to steps
  1 and 2 were told as one to step 2. It now keeps the one that goes furthest back, which covers the other.
- **A dropped open that heard of a salvage.** Undoing it only made the gateway look for a gap again, and the gateway sees
  none once any rank of the group has read past it. The reader now keeps the error itself for its next `Next`.
- **The data threads' scratch** lay outside every share of `--memory`. The shared 8 MiB has 440 KiB to spare, less than one
  thread needs, and charging every node for eight threads would cost the smallest an eighth of its arena. So it follows
  the default limit on threads, one for each 128 MiB, and costs a node of 512 MiB 2 MiB of its arena.

## After the round on withdrawn opens and cluster commands

Each fault was shown first: the first by throwing in a throwaway build, and the others by a test that is kept.

| Fault | Effect | Fix |
|---|---|---|
| The control loop moved to the main thread, where `main` catches exceptions | Unwinding waited for the thread that awaits signals. The node hung with its ports and lock, where it used to abort | The loop runs under `noexcept` |
| `up` or `down` in the old path of a moved cluster | It stopped that cluster's running nodes and deleted their memory | A moved node notes its new folder in its memory. Renaming the memory could not be made atomic with the record |
| `drain` of a node that had been given up with `remove` | It deleted the data that `remove` keeps | Only a drain that found the node in the cluster deletes |
| A second process under the id of a running node whose folder was deleted | It took the lock's refusal for a full `/dev/shm`, and deleted that node's memory | A conflict is final |
| An open was overtaken by a later one of its rank, which was then withdrawn | The first had succeeded, but the rank went back to a dead writer, or the stream closed | It is kept as a predecessor |
| A finished stream of one rank and thousands of predecessors | It counted as small, so a full ledger forgot it whole, with its freed steps | Predecessors count as ranks |

Three changed tests had become looser, and were tightened: the count of finished streams that are kept (465, down from 481
as each has grown), that a dropped open had reopened its stream, and that repair evicts nothing that flash lacks.
The test of a node that returns unseen still fails without its fix. Three nodes of 64 MiB take 28 MiB and refuse 29, so
the history load's cap is the loosest possible. By a model of its dice, it cuts one step in 5,000.

Left as they are:

- A `Pin` that is applied after its `WithdrawPins` stays until the step is released or the client ends. A fence would cost
  a note in every live step, since the withdrawal does not know which.
- A `drain` that is still waiting when someone gives its node up with `remove` deletes that node's data.
- A stream whose ranks were shed forgets which had closed. Ending it on the closes that it still sees could end it early.

## After index lists, observers and the ADIOS2 plugin

I read the client with its lists, the geometry, the bindings, the export and most of the data path and the store. I expected the faults in the
arithmetic of lists and shuffles, and found none there. A throwaway Python program then compared 895 random steps with NumPy, after the first two fixes below:
lists over one to four axes, holes, skipped and repeated entries, views and shared arrays. It found nothing either. The faults were where two features meet.

| Fault | Effect | Fix |
|---|---|---|
| Shared arrays had a copy loop of their own, which knew no lists | A section through `to_xarray` failed if a coordinate was shared | They use the same selections as other arrays |
| Python read a NumPy list of integers as its whole span | It failed on a hole between them, and took memory for all of it | It becomes an index list |
| The ADIOS2 writer rewinds to step 0 if the status shows no unread step, and did not ask whether that status had a quorum | A node that is cut off or has just restarted may show none, and the rewind would then discard them | It waits for a quorum |

The third was found by reading. Its test shows the refusal, and I did not reproduce the loss. The list is also quicker than the span. In a `float64` array of 1,000 by
4,000 on a shared machine, as the client's CPU time in the best of five reads:

| Picked at random | 3 rows | 100 | 900 | 3 columns | 100 | 900 |
|---|--:|--:|--:|--:|--:|--:|
| By span, ms | 1.6 | 6.3 | 7.8 | 3.5 | 5.2 | 7.1 |
| By list, ms | 0.2 | 1.2 | 6.9 | 0.4 | 1.1 | 2.5 |
