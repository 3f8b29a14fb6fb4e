# adios_first_step_in_turns

**Found by** a model, testing the clients.

**How it showed.** With `FirstStep` set, rank 0 appended step 0 by itself, and then rank 1 appended by itself. Both succeeded, and rank 0's step was gone.

**Cause.** Only the processes that had opened a stream knew of its run, so any others were taken for a restart.

**Fix.** A run that only some of a job's ranks begin leaves a mark in the stream's record: its key and first step, the job's name and size, one of those ranks, and the time. Any rewind but that of the run's
own torn step clears it. Ranks that do not know the stream compare themselves with the mark.

| Evidence | What it proves |
|---|---|
| They include the marked rank, which would remember | Another job. This is how a program that always opens on the same ranks restarts, under any launcher |
| Another name or size | Another job |
| Another `FirstStep` | The user means another run |
| The same name, and the process is older than the mark | The same job. A name can repeat in containers, but the later job's processes are then younger |
| None of these | Nothing. `Open` throws, and names both ways out |

It was first argued that the two cases look the same. They do only while nothing records which rank began the run.

| Rejected | Why |
|---|---|
| Refuse every `FirstStep` that discards steps on a smaller communicator | It is how programs with I/O ranks restart |
| Keep the mark in the steps' declarations, or in the rewind's token | Steps are freed, a stream's first run has no rewind, and dormancy drops tokens |
| Slurm's job and step numbers as a name | Under `mpirun` the ranks of one job need not have the same step number, and a difference would discard steps |
| The process's age alone | A host whose clock is behind would join a restart to the old run |

**Test.** `test_adios_first_step_in_turns` and the four after it, in `tests/bugs/adios/test_appends.py`, and `Mark.StandsUntilAnotherRunBegins`. Only Open MPI was run. The tests
stand in for other launchers by changing the job's name.

**Cost.** A new command, a field in the rewind, and about 40 bytes in a marked stream's record, which a dormant stream then shares with no other. Such a first `Open` makes two more connections, and every `Open`
one more collective call. Without a job name, a restart at the same `FirstStep` that opens on other ranks than before needs `sluice rewind` first.

**Since 0.6.0** no launcher's variable or process's age counts. The plugin is [told, or refuses](../adios2-turns.md).
