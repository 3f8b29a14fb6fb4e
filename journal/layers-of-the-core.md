# The layers of the core

## The problem

A review of the design found three things that trip a newcomer in `src/core`.

- Its six folders were named for subjects, and each held records, queries and rules together. So all six were in one cycle of includes, and there was no place to start reading.
- `Stream` had 47 fields and `Buffer` 46. Nothing said which belonged together, or where their rules were.
- Some names said nothing, and some words had several meanings. The manual's step was the code's `Buffer`.

Behaviour and stored bytes had to stay exactly as they were.

## The layers

A list of the functions that each file uses from each other file showed that few edges made the cycle. They were of three kinds.

| Kind | Example | Cut |
|---|---|---|
| A record lived beside its rules | `state.h` included headers of four folders | All records went to `records` |
| A small query lived in a file of commands | Admission's order asked the rules of skipping whether a step only lags | The queries went down, as to `streams/holders.h` and `cluster/domains.h` |
| A record's method was really a rule | `State::Reckon` called the budget and admission | It is now `ReckonStep`, in `budget/reckoning.h` |

Admission was two things. Working out a window only reads the state, and the budget needs that. Admitting a step evicts and skips others, and needs the budget.
So `windows` lies below `budget`, and `admission` above it. [The architecture](../src/README.md#the-layers-of-the-ledger) lists all eleven layers.
No callback or interface was added to break a cycle.

Two layers, records below rules, would have been less work, but would have left nearly all the logic in one cycle. A CMake target for each layer would not have checked
includes, since all share one include path. A test that reads the includes takes 3 ms.

Files within one folder may still need each other. Freeing a step can cause a skip, and a skip can free a step.

## The parts

| Record | Members before | After | Of those, plain values |
|---|---|---|---|
| `Stream` | 47 | 22 | 3 |
| `Buffer`, now `StagedStep` | 46 | 24 | 9, of which eight are fixed when it is declared |

Each stored field keeps its number in `tags.h`, under its new path, so no encoding changed and the migration needed no rule.

The aim was one owner for each part. A search for assignments showed that this holds only for some, such as a step's groups.
A rewind, an import and dormancy each reset parts of many concerns, and seven files change what a step costs. A setter for each would have hidden that without removing it.
So each part names the file that has its rules, and four changes that did belong to such a file moved there.

Five fields decided whether a step has room. `RoomStage` now names the four outcomes, with a table. It is derived, as a stream's `Phase` is,
because a stored stage would have changed the snapshot.

## The names

| Before | Now |
|---|---|
| `Jury`, `Porter`, `Sideline`, `Foresight` | `SlowNodePolicy`, `ArchiveCalls`, `BackgroundWork`, `FlashPrefetch` |
| `Buffer`, `BufferCommand`, `State::buffers` | `StagedStep`, `StepCommand`, `State::steps` |
| `VouchForPut` | `StillReceiving`. In today's names, only disks vouch, and only for a salvage |

`StepRecord` was the first choice, but the history of steps and the benchmark each have one. `BufferStatus`, `BufferState` and the status's `buffers` are public, and stay.
Older entries of this journal, and its patches, use the old names.

## The sums

`WrongSums` counts the ledger's sums again from its records. The simulator calls it for each new state, and the unit tests' rig after each entry, or less often for a large ledger.
It also checks the end of each recorded log of an earlier release. It found no drift.

Nodes do not call it. It walks every record, and an assertion in a replicated state machine stops every replica at the same entry, again after each restart.
So the three new assertions are cheap, and concern only sums that no earlier release stored: settled records, pages of catalogs, and the line for admission.

Nothing in `src` decides by matching English. Two places look for a name in a message, only so as not to say it twice. `PutsWait` alone says whether puts wait.

## Showing that nothing changed

The output of `sluice_sim --seed N --verbose` was the same, byte for byte, before and after for seeds 1 to 100.

One golden file did change, against expectation. The test filled its example of the state with rising numbers in the order of the members, and that order had changed.
It now fills numbered fields in the order of their numbers. `ledger-state-4.hex` was written again that way from the sources as they were before this change, and the new sources give the same bytes.

Scripts made the edits, and made each planted bug's patch again by transforming the tree with that bug in it. They went by the names of variables, not by types,
and the compiler caught about 25 places where that was wrong. Moving files also changes which are compiled together, and so made two private names clash.
