# A writer's part of the fixed arrays

## The problem

[Fixed arrays](fixed-arrays.md) are stored in every step, and a writer brings its part in each seal. Models that tested
0.6.0 found 32 bugs around puts, and 17 were losses or wrong answers. After a timeout, a refusal, an abort, an import or a
reboot, readers could get fill values in place of a grid. Nearly all had one of three causes:

- The writer changed its kept pieces before it had the verdict.
- It guessed how its predecessor had cut a step, and tried its guesses after a refusal.
- A put ended in four places, each with other bookkeeping.

## The rules

| Rule | Where |
|---|---|
| A part follows the calls. Pieces are copied on arrival, and only a refusal withdraws them. What a step is given of an array replaces the part | `client/states/fixed_part.h` |
| The ledger's list of the rank's puts decides the cut, if the step is older than the writer or a put's fate is unknown | `client/states/fixed_cuts.h` |
| The ledger checks each rank's part at its seal | `core/steps/fixed_arrays.h` |
| Every put settles once, in one place | `client/writing/settling.h` |
| The ledger judges boxes, shared values and seal in turn | `core/rules/put_rules.cpp` |
| Fixed values follow the attempt, are set when a step opens, and travel in an export | `core/steps/fixed_arrays.h` |

## Who knows the cut

| Option | Verdict |
|---|---|
| Each fixed piece is a put of its own | Every seal becomes an atomic batch, which loses parcels and combined commits, and the merged puts of 0.6.0 could not be repeated. Not built |
| Hold fixed pieces back for the seal | It acknowledges unsaved data. Not built |
| Guess after a refusal, as 0.6.0 did | Puts against index lists are never refused, and each new guess made another bug |
| The grant lists the rank's puts (chosen) | One round trip and one walk over the step's puts, only if the rank has some that the writer may not know |

The list has the digest of each put's layout, which steps of 0.6.0 have too. A call is matched as its other pieces
alone, as those with the fixed pieces of one call, and as each such group alone. Matches go first as repeats, and the rest
follows as one put, so a refused call stores nothing.

The rules had been checked only by reading, and building them changed five things.

- **Layouts alone were not enough.** A put of a field and a grid may time out and never be repeated. Its layout is then
  unknown to the seal, so the list also has each put's hash and cells, by which a group is found in any put.
- **A seal is not the only call that repeats a predecessor's grid.** The seeded comparison failed at its fourth seed: a
  relaunch that began a step earlier was refused at its first new field, since it owed a put that only its seal would
  have repeated. Any call now repeats the groups that it finds.
- **A buffer still copies the fixed pieces.** To copy only the caller's would make every buffered seal unpack and pack
  again, since its fragments would no longer line up. It copies the likely cut, and a rare other cut reads from that.
- **Shared fixed values need no matching.** A step takes one any number of times, so every seal has them all.
- **The check needs no search.** The ledger keeps a hash for each rank that has put fixed pieces and not sealed, which
  is none in the usual step, and a list in the order of the puts. A tree of all puts would have taken 80 bytes for each,
  and this takes 30. The list is dropped with the catalog, so catalogs keep their format.

## Holes that no earlier step shows

If a writer gives a step only some of its blocks, the rest are given up. Once a step has completed, the stream's hash
refuses that, unless another rank has them. Before then each seal says what its part has lost or gained since the
writer's first step, and the last is refused if the sum lacks both cells and values. That is empty for nearly all models.

After a rewind, a lost part could hide behind cells that another rank had gained. These were weighed for 50 arrays on
10,000 ranks, whose first step's commits have 4.5 MB of totals. The sizes are counted, not measured.

| Count also | Commits of the first step | Trouble |
|---|---|---|
| 64 bands of each array | Up to 160 MB, with scattered lists | Too large |
| 16 bands of each array | Up to 40 MB | Large, and coarse |
| Cells in buckets by a hash | As bands | A large gain anywhere hides any loss |
| A hash of the cells that are covered | Nothing | It cannot tell more cells from other cells |
| 64 bands of all arrays together (chosen) | Up to 3 MB more | It binds only if the same fixed arrays are declared |

The bands are 8 by 8 over an array's last two axes, since bands of rows would not part the tiles of one row.

## What is left

The ledger cannot tell land from a part that no program ever gave, so a first step keeps its program's holes. A loss
hides behind an equal gain in the same bands. A restart that groups its fixed pieces into other calls may get `conflict`.

## Tests

`tests/bugs/puts/test_drawn_fixed_parts.py` draws calls of every kind, moving blocks, timeouts, refusals, aborts and
restarts under either name, and then a reboot or an import. `SLUICE_FIXED_SEEDS` gives it more seeds.
`tests/sim/staged/fixed_parts_test.cpp` cuts calls short at any moment, in the simulator.
