# A run is named, and not guessed

**Problem.** Sluice took a writer's run from its launcher's variables, and watched fenced writers for signs of a second copy. Each launcher
brought another case. In 0.5.0, [a requeued job](bugs/requeued_job_mixes_a_step.md), [Open MPI in a container](bugs/open_mpi_in_a_container_repeats_its_name.md) and
[copies started by hand](bugs/nameless_copies_are_read_before_they_meet.md) each gave a step that was half of two runs, and
[Intel MPI on 17 hosts](bugs/intel_mpi_on_17_hosts_stalls_itself.md) waited for itself. Five more bugs were relaunched stages and scripts, whose step waited for a repeat that nobody would make.

**Choice.** A name comes only from the user, or from [`sluice run`](sluice-run.md). An unnamed process is a run by itself. A run adds to another's step
only once it has repeated that. [The internals](rules/calls.md#whose-step-it-is) have the rules. The options below were weighed by reading, unless a row says otherwise.

## Who needs a name

A client cannot stand for a process, since one process may have a client for each thread. A host and a process id cannot either, since containers repeat both.
So each unnamed process draws a name, and the rule for two runs then keeps unnamed processes apart with no code of its own.

The hard part is that a lone program must still resume. Its restart is a second process in the same step.

| A second unnamed process is refused | Verdict |
|---|---|
| At any step of several ranks | One process may stand for all ranks |
| If another process holds a rank of the step | So does its own dead predecessor, until the lease lapses |
| **If another has opened such a rank since it opened its own** | That proves two processes. It misses the last to open, whose first put is taken |
| **If the step has a part on a rank that it has not opened** | A restart has opened them. It gets 1 s, for its other threads |

A restart inherits the step with no repeat, as it always did, so a lone collector can go on. That needs the old process to be dead, and the
list of fenced writers stays for that alone. Named writers no longer wait 2 s for it. One flag on the step replaces the stream's record of a clash.

The first build let an unnamed script make one put. But `sluice put` of a file makes two, since it seals only after it has seen that the file is unchanged.
It now has a process's name too.

## Telling a run that skips

Rank 0 has a part from the old run, and the new run's rank 1 puts. Whether rank 0 will repeat is not yet known. What matters is that the advice must work:
a stage releases its input once a put is acknowledged, and can then never repeat that put either.

| Rank 1's put | Verdict |
|---|---|
| Is taken, and the step awaits the repeat, as in 0.5.0 | The step then needs both names, so continuing the old one does not finish it. If rank 0 makes no call, nobody is told |
| Is taken, and counts for the old run if that comes back | A live second copy comes back too |
| Is refused at the open | A run that would repeat everything is refused as well |
| Waits only if it is the last seal | With more than two ranks, the earlier ones have left the step to both names |
| Waits, always | A rerun of the same program cannot deadlock, since the old parts are a state that it once reached with no other put. But a thread that takes its ranks in another order waits for itself, and that worked in 0.5.0 |
| **Waits, unless its own process has the rank that owes** | A refused launch leaves no trace. In the exception a step can still need both names, so an operator's command to accept it stays |

The wait must end, since rank 0 may be waiting for input that only this step brings. It lasts the fill timeout if the run has that rank open, and 5 s otherwise, for scripts that put side by side.
At first only the lowest rank that owed counted as progress, and the simulator showed a put refused while other ranks were repeating. Now any repeat starts the wait again.

A rank that owes is refused at later steps too, even before any other rank has come. Otherwise it would begin those under the new name, and neither name could finish the stream.
That refusal is a wait while the old run may still finish, because chained jobs overlap. Scripts are spared it, since the tasks of an array may each fill a step of their own.

**Cost.** Three reruns that 0.5.0 let finish are now told to take the old name, which works in any order:

- Processes or scripts that run one after another, and put a new rank before they repeat an old one. Those are the very calls of a resubmitted script.
- A rank that puts a new box before it repeats its old ones. Those are the calls of a relaunched collector.
- A job that begins after another's unfinished step, and leaves that to its readers. It may also abort the step.

## What is stored

Unfinished steps keep their launcher's name as a given one, and unnamed ones belong to `before-0.6.0`. Steps that 0.5.0 withheld stay withheld, which is all that is left of `suspects`.

## Size

`steps/{runs,repeats,suspects}`, `records/authors`, `client/run_names` and `io/launchers` had 988 lines, and have 631. With the gateway's wait and the migration, the whole change adds 613 lines to the product and removes 920.

Near the release, identity as a whole had 1,980 lines, where 0.5.0 had 2,072. That counts the files above, the readers' four, and the ADIOS2 plugin's `runs`, `job` and `ranks_mpi`.
It includes 339 that are new: `sluice run` and its variables, the collective opens of C and Fortran, and the test for an MPI library. It leaves out Python's open and the archive's claims.

## Under faults

A checker of recorded calls, from outside the project, ran five nodes in network namespaces for 150 s with each of three seeds. It had two live copies of a model, ranks that die or are
replaced, subscribers that resize, and scripts of commands, all with names. In 98,950 calls, 61 faults of nodes or links and 114 of clients, it found no broken rule.
With no names it failed in two ways. Ranks in separate processes were refused, as they should be. And its two unnamed copies, which are threads of one process, filled steps together. That is
[one run](narrower-promises.md#in-060) by the rule, and the manual now says so. Counting a rank's opens would not tell them apart, since either copy may be the second to open each rank.
Nor can any refusal. One copy may open rank 0 and put, and the other open rank 1 and put, before either opens a second rank. The step is then complete, by the very calls of one model with two threads,
which needs no name. Each copy does hear `fenced` or `conflict` later, once it comes to the other's rank with other values.
