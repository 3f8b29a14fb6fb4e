# ADIOS2 programs, unchanged

**Problem.** Programs written for ADIOS2 should run on Sluice by a change to their XML. A first plugin of 88 lines showed that it
could work, but only for one stream, named in the XML, on all of `MPI_COMM_WORLD`, with a number of readers that the writer knew.

**Choice.** The plugin states the layout of three private classes of ADIOS2 2.12, in one file, and checks it at run time. All
ranks of a reader are one consumer.

## What the interface withholds

| Needed | Why it is missing | Without it |
|---|---|---|
| The name given to `Open` | A plugin is given `PluginName` | An IO could open only one stream |
| The communicator | It is passed only if ADIOS2's core was compiled for MPI, and conda-forge's MPI build passes none | A writer and a reader under one `mpiexec` would hang |
| A variable's link to its engine | Only built-in engines set it | After `SetBlockSelection`, `Count` is that of another block, and `Get` into a vector overruns it |

| Option | Verdict |
|---|---|
| Parameters for the stream and the ranks, and no local arrays (on paper) | Safe, but few programs would run unchanged |
| Build against ADIOS2's source tree (on paper) | Packaged builds do not install those headers, and users seldom have the matching tree |
| **State the layouts** | Tied to 2.12. An engine checks sizes and a probe variable before it trusts them. The communicator's place cannot be checked |

## Opening in Open

ADIOS2 lists an engine only after `Open` returns, so at first the stream was opened at the first call after that. A reader could then
take an earlier run's end for this one's ([adios_open_unseen](bugs/adios_open_unseen.md)). The plugin is made inside the engine's
constructor, which in ADIOS2 2.12.1 passes on nothing that leads back to it.

| Option | Verdict |
|---|---|
| A reader that has seen no writer throws, or waits for ever (on paper) | Breaks a reader whose last run took the last step. A writer that dies before its first step stays unseen |
| Register an engine factory (on paper) | Too late for the first `Open`, which is what loads the plugin |
| A thread that waits for the IO to list the engine (on paper) | Races with ADIOS2's map, and cannot use the communicator |
| **Search the callers' registers and frames** | The constructor needs `this` after the call, so it is there. A candidate must have `PluginEngine`'s virtual table and this IO, and not be listed yet |

Candidates are read through a pipe, so that a bad address is an error and not a crash. A stale pointer to a destroyed engine cannot
match: the base's destructor resets the table, as its disassembly shows. If nothing matches, `Open` throws. The search also replaced a
process-wide list, by which plugins had worked out which engine was whose.

The search has four uses: the name, the communicator, the variables' link and `BetweenStepPairs`. `PluginEngineInterface` in 2.12.1, which is conda-forge's newest, offers only the
communicator, and that build passes none. So no use could be dropped. It can all go once ADIOS2 hands a plugin its engine.

## Any number of readers

A step names its consumers before it is put, and an ADIOS2 writer knows nothing of its readers. Several readers may hold one
consumer's step open, so a reader program is one consumer: its rank 0 picks the step, and releases it after a barrier. The other ranks
[only observe it](bugs/adios_late_rank_swallows_rewind.md).

## Agreeing on a step

Ranks may put different variables, and the declaration must name them all. Gathering every rank's list on every rank grows with the
square of their number. Instead rank 0 broadcasts its own, and the others add only what it lacks. Each rank's blocks go into the step
itself, as one piece, and a reader fetches them only for a local array or a block selection.

`Min` and `Max` cannot be made to fail, since ADIOS2 answers them from the variable. So they are computed by default: by the writer, or
by the reader if the step was put without ADIOS2. The reader cannot wait until they are asked for, so it reads such a step twice.

## One MPI to a build

The plugin began inside the main build. CMake keeps one `libmpi` for all languages, so conda-forge's MPI for the plugin broke
Debian's for the Fortran example. It is now a project of its own.

## Checks

The tests compare all that a reader sees with what it sees through BP5. These were run once besides, with ADIOS2 2.12.1:

| Program | Result |
|---|---|
| ADIOS2's gray-scott on 4 ranks, with memory selections, into pdf-calc on 2, under one `mpiexec` | The output of all 5 steps equals that through BP5 |
| Python's `adios2.Stream` | The same values, local blocks and `available_variables` |
| openPMD 0.17.1, without MPI: a mesh and particles | The same values and chunks |

Computing `Min` and `Max` cost less than the noise: 67 ms a step of 128 MiB against 65 without. Small steps are slower than SST's, which
makes one hop to Sluice's two. How much of that is the reader's extra get, for the step's header, was not measured.

## Drawn programs, compared with BP5

`tests/bugs/adios/drawn.cpp` draws variables of four kinds and six types, tiles with land and halos, both orders of
axes, both modes, and boxes and blocks to read. Every rank lists what it got, and the lists of the two engines must be
equal. CI runs 30 seeds on one rank and on three.

It showed two differences, and in both the plugin gives what was put, so the test no longer draws them. In a put from
C++, BP5 takes a memory selection for row-major even in a column-major IO, since it goes by the host language. And BP5
read some global values as 0 when rank 0 had not put them.

## Other releases, and GPUs

2.13 moves members of all three classes, and a 2.12 for GPUs adds two. Both were built from source and tried by hand, since conda-forge has neither. The layouts differ by a few lines.

- With 2.13, seven of the engine's tests fail, all of which compare with BP5's files. In the one that was looked into, BP5 gave zeros in a block that was put with a memory selection, and the plugin gave what it does with 2.12.
  One more test failed by a crash inside the system's PMIx.
- 2.13 lets any variable have another layout than its IO. The public `Shape` and `Count` are then reversed, and the selection is not, so the plugin refuses such a variable.
- The plugin asks ADIOS2 where a pointer lies, as BP5 does. With CUDA it refused a variable that was marked as a GPU's. No GPU was there, and without a driver ADIOS2 reads an attribute that was never set, so it also took one host pointer for a GPU's.

**2.11 is not supported.** Its plugins derive from the private engine, so it needs a second adapter. Its wrapper also forwards neither `CurrentStep` nor `BlocksInfo`, so programs that call them would fail whatever the plugin did.
The way left is to register an engine of Sluice's own before the first `Open`, from a preloaded library. That was not tried.
