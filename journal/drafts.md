# Drafts

## The problem

A model writes field by field, often from one work array. A blocking put for each field pays three round trips and a record on every node.
Started puts [leave together](batched-puts.md), but the array is not the model's again until its put has ended. So neither lets a model
write as it likes to and stall as little as with one put. The figures of all three ways are in [that entry](batched-puts.md#figures).

## Each add is a put

A repeat must be judged the same however the first try happened to be buffered. None of the other options was built.

| Option | For | Against |
|---|---|---|
| Each add is a put, and a member of a batch (chosen) | A restarted rank may add in any order, with any buffer, or with plain puts | A layout and a digest for each add. Each add with an index list stores that list again |
| The buffer's contents are one put, cut by a fixed rule | It costs what one put costs, and has one copy of each list | The rule could never change, and a rank that adds in another order, as threads do, would be refused |
| A copy and a started put for each add | No new logic at all | Adds that are a few milliseconds apart would each leave alone, with a mirror of their own |

## Where the work is done

A small add is checked and copied on the caller's thread, under the draft's own lock, and wakes nothing. Every other call is an ordinary put that
first saves what the draft holds: a seal is an empty one, and an add that finds the buffer full is itself. So order, timeouts, cancellation and
attendance are a put's, and the simulator runs the same code. Half a buffer starts a put in the background.

The first add declares the step in the background. Without that, a rank with no declaration would wait in its add for one whose adds are all still
buffered, and which may be waiting for it in a collective call. The first plan was to ask for room with no outline. But the gateway then takes a
new run's repeat for a put that adds, and refuses it. So the request carries the first add's outline, and its errors are dropped: that add meets them again.

## What may not pass a draft

An add that has returned is not yet saved, and with a fill value a seal would turn it into a hole in silence.

| Call | Rule |
|---|---|
| The draft's seal, after an add that may be retried | `cancelled` until its cells are put, by the rule for started puts |
| The same after any other error | The draft has ended. A misspelt name can never be repeated, and a Fortran program may not look at each status |
| An add that a binding refuses before the client sees it | The binding drops the draft |
| Another seal of the step, or the writer's close | `cancelled` while the draft holds adds |
| Another seal, once the draft is dropped | What it held counts as started puts that failed |

An add of a fixed array is not buffered, since the writer keeps those pieces on the loop, in the order of its calls.

## What a second look found

A model check on real nodes drew drafts and started puts of boxes, lists, strides, and converted, fixed and shared arrays. It gave them timeouts
from 0 ms, cancelled and dropped them, and overwrote each array as soon as its call returned. In 523 streams, 316 of them while nodes were killed and paused,
no seal passed a missing piece and no value was wrong. Threads, Ctrl-C, forks, rewinds, aborts and lists that overlap were tried one by one.
Four threads then raced adds, started puts, seals and drops under the sanitizers, which reported nothing.

| Found | Cause | Now |
|---|---|---|
| Once a buffered add had failed and its draft was dropped, the writer could never close, and the buffer was never freed | The draft held the buffer, whose copy of the call held the draft | The copy does not hold it, and a close asks only the draft |
| One thread's large add with a buffer and another's seal both succeeded, and the step lacked the add | The seal reached the loop between the add's check and its put, and the add returned once it was copied | The loop checks the add again |
| In Python, readers were not told of a writer whose `with` block had raised, while a variable held one of its drafts | The draft kept the writer alive, with its lease | The block drops its drafts, as it does its started puts |
| `drop` raised in a forked child | It checked the process, as calls do | It only lets go |
| [A restart that adds its fixed arrays one by one](bugs/restart_adds_fixed_arrays_singly.md) gets `conflict` | The first writer had them in its seal | It tries that cut too |

The simulator's smallest ledger, 64 KiB, refused some steps that are put array by array. That is the workload's fault, and no regression: each such put
costs up to 2 KiB, and a step may take 36. On three nodes with a ledger of 6 MiB, a step of eight puts a rank was refused at this rank:

| | 0.5.0, blocking | Now, blocking | Now, started |
|---|---|---|---|
| Boxes | 744 | 744 | 2,907 |
| Index lists | 701 | 700 | 958 |

Doubling that ledger past 24 puts a step was a guess, and seed 164 was refused with fewer. Now a plan's ledger grows with each such put, by more than it can cost.
