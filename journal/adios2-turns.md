# A turn or a restart

With `FirstStep` set, ADIOS2 ranks that have never opened a stream may be a restarted program, which must discard from that
step on, or other ranks of the running one, which must append. 0.5.0 told them apart by `PMIX_NAMESPACE`, `PMIX_RANK`,
`PMI_RANK`, the environment of Slurm's task and the process's age. Each launcher brought a case. Under Intel MPI all of a
host's ranks inherit one `PMIX_RANK`, so the second turn [discarded the first](bugs/adios2_turn_is_discarded_under_intel_mpi.md).

All of that is deleted. What is left is said by the program or follows for certain:

| Evidence | Answer |
|---|---|
| The communicator is all of `MPI_COMM_WORLD` | A restart, since the job has no other ranks |
| Another `FirstStep`, or another size of `MPI_COMM_WORLD` | A restart |
| The communicator has the rank that began the run, which would remember it | A restart |
| A name, from the parameter `Run` or from `sluice run` | A turn if it is the run's, and otherwise a restart |
| None of these | Refused, unless both answers would do the same |

Both do the same if the stream has not come past `FirstStep`, or if the mode is `Write` and no step is unread.

| Rejected | Why |
|---|---|
| A process without MPI is a whole job, as in 0.5.0 when no launcher's variable was set | It is also what each rank of a model with a serial ADIOS2 looks like |
| Every `FirstStep` on part of a job needs a name | Models with I/O ranks restart so, and the third row is exact for them |
| `Write` always discards, as it does with a file | 0.5.0 spared the unread steps of the same job |

**Cost.** A serial program that begins again at the same `FirstStep` as last time needs `sluice run`. A job that is given
its predecessor's name continues it, unless one of the first three rows applies.
