# `sluice run`: how a launch gets its name

## The problem

Until 0.6.0 a writer took its run's name from its launcher's variables. Each launcher brought another wrong answer. A requeued
Slurm job keeps its id and numbers its steps from 0 again, and Open MPI in a container repeats its namespace: both gave a step
that was half of two runs. Intel MPI gave one launch two names from 17 hosts on, and stalled. So the ledger now refuses
unnamed puts to a step that several processes fill, and a name must be easy to have without changing the model.

## Getting one variable to every rank

The first plan was to set `$SLUICE_RUN`, and to tell each launcher to pass it on. This is what arrived on two pretend hosts.
The stand-in for ssh starts with an empty environment. Slurm was 22.05, MPICH 4.0.2, and Intel MPI 2021.17.

| Launch | `SLUICE_RUN` | `OMPI_SLUICE_RUN` | `SLURM_SLUICE_RUN` |
|---|---|---|---|
| `srun` | yes | yes | yes |
| `srun --export=NONE`, `--export=HOME`, or `SLURM_EXPORT_ENV=NONE` | no | no | yes |
| Open MPI 4.1.4 or 5.0.10, over ssh | no | yes | no |
| MPICH or Intel MPI, over ssh or in a Slurm job, also one with `SLURM_EXPORT_ENV=NONE` | yes | yes | yes |
| MPICH with `-genvnone` | no | no | no |

| Option | Result |
|---|---|
| Set Open MPI's `mca_base_env_list` | It forwards the name. But 4.1.4 then aborts any launch that also has `-x`, which users need for `$SLUICE_CLUSTER`. 5.0.10 takes both |
| Add the name to `$SLURM_EXPORT_ENV` | Not built: `--export` on the command line overrides it |
| Insert `-x` or `--export` into the command | Not built: it must recognise the launcher, and cannot see into a wrapper script |
| **Set the name under the prefixes that launchers always forward** | Chosen. It is three `setenv`s, detects nothing, and changes none of the user's settings |

The cost is that the library reads three variables, and that a rank's own script may not find `$SLUICE_RUN`. A launch that
forwards nothing is refused, which is safe. PALS forwards everything by default, by its source. It was not run.

The earlier test of Open MPI ran in a Slurm job, where its daemons are started by `srun` and inherit everything. That would pass
with no forwarding at all, so `tests/slurm/test_launches.py` also launches over ssh.

## Other decisions

- **It executes the command, and keeps no parent.** A parent would have to pass on every signal without doubling those that go
  to the whole group, such as Ctrl-C, which `srun` counts. And it could not pass on SIGKILL or SIGSTOP.
- **An inherited name is replaced.** The two mistakes are not alike. A name that is wrongly new gets `conflict`, with the old name
  in the message. One that is wrongly kept mixes two launches silently. So a `$SLUICE_RUN` in a job's script, or an outer
  `sluice run`, never makes two launches one. The line that is printed says what was replaced.
- **It refuses `sbatch`, `qsub` and `bsub`,** unless it is given the name. The job's launches and its requeues would share it.
  A job script that is run directly cannot be told from a script of puts.
- **Its options end at the command's first word.** Otherwise `sluice run ./model --name test` would name every launch `test`.
- **No name comes from Slurm.** Job, restart count and step look exact for a task that `srun` started. But the ranks of an
  `mpiexec` inherit those of its helper, and telling the two apart was the guess that failed under Intel MPI.
- **Tests have no name unless they ask.** One name for the whole harness was less work, but then no test would run the unnamed
  path, and one of two copies would pass for the wrong reason.
