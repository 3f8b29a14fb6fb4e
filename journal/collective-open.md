# Opening with a communicator

Processes that fill a step together must share a run's name, and readers must know their group's size. An MPI program has
both in its communicator. But the library must link no MPI, since each site has several, with ABIs that differ.

## Where the logic is

| Option | Why not |
|---|---|
| A second library for each MPI, as ADIOS2 has | Sites would build Sluice once for each MPI |
| Find MPI's functions with `dlsym` | Handles and constants differ by implementation, so it would be a guess |
| All of it in a header, and again in a Fortran module | The same protocol three times, and a header cannot set the thread's error message |
| The library has the protocol, and is handed one collective operation | Chosen |

That operation is the maximum of 64-bit integers over all ranks. It finds the lowest rank that has something to say, and
then carries that rank's text, since the others give the least number. So the part that a user compiles is one
`MPI_Allreduce`, and any other runtime can stand in. The communicator travels as its Fortran handle, so `sluice_ranks`
is a plain value with nothing to free. An open takes eight or nine such calls, whose size does not grow with the ranks.

Python has its own 40 lines over `allgather`, because an exception on one rank must be caught there to be shared.

## Decisions

| Case | What happens | Why |
|---|---|---|
| Some ranks were given a name, and others none | All take it | `SLUICE_RUN=x mpiexec` under Open MPI reaches only the first host. The communicator says that they are one run |
| Two different names | All are refused | Taking rank 0's would join a run that some rank was told it is not of |
| One rank has no client, or a wrong argument | All get its error, before any has opened | An open fences the rank's earlier writer for good |
| One rank's open fails | The others detach, and all wait for that before they return | The first rank to return may abort the job, and readers would then be told of lost producers |
| A second open on the same ranks | It draws a new name | A kept name could join two runs. A fresh one can only be refused |

Every rank gets the same code, so a loop that retries stays collective. A rank that dies or never calls is left to MPI.

**Tested** under Open MPI 4.1 and MPICH 4.0, in C, C++ and both Fortran modules, and with mpi4py under Open MPI:
`tests/bindings/test_together.py`. Intel MPI and Cray's were not run.
