# Working on a site as it is

Each of these stopped a first run on a host that was otherwise sound. The rule was to make the default work, and to name the cause
only where nothing can work. Options that are not said to have been tried were rejected by reasoning.

## The end of a Slurm job

An exit trap cannot run `srun` once the job is ending, so arenas stayed on the hosts. A janitor process would be killed with the node.
With `--discard-on-exit` the node unlinks its arena as soon as it is mapped, which holds under SIGKILL, and deletes the rest on SIGTERM.
The price is that a crashed node comes back empty, which is why [it was replaced](arena-and-job.md).

The tests give each pretend host its own network, process and mount namespaces under a real Slurm 22.05. Two things were not as expected.
The hosts also needed a `TmpFS` each, or the PMIx plugin failed to launch tasks. And a job with `--no-kill` is not requeued when the host
of its script is lost: the test waited three minutes for that.

## Addresses

A node gave out its host's name. Now each founder lists its addresses in the shared folder, and node 0 keeps the names only if each
resolves to one of them. Otherwise it takes a subnet that all share. The default route alone would not do: compute hosts often have
none, or one on a management network. An address that two machines have, such as a container bridge's, is passed over.

## Threads

`ulimit -s` sets the stack of every new thread, and models set it to gigabytes. Sluice's threads now have 8 MiB, plus the program's static
thread-local data, which glibc takes out of the stack. Only the command changes the process's default; the library passes attributes.

The thread for non-blocking calls is [nicer by 10](client-threads.md), and it also renewed leases. Beside 32 busy threads on one core its
share is a three-hundredth, and a user's rank was reported missing. Giving up the niceness would bring back the stalls that it was chosen to cure, and a
thread cannot take niceness back. So a second thread, at the program's priority, keeps the leases, and takes over the calls too if the loop has
not turned for half a second.

My first tries did not make the old client lose its lease, even with 128 busy threads. They tried the wrong thing: an idle thread needs so little that it is
run at once, and a lease lasts as long as the fill timeout, which was 30 s. It takes a non-blocking put, whose work uses up the thread's share, and a short fill
timeout. With `trials/starved_rank.cpp`, on Linux 7.3 and a shared machine, beside 32 busy threads, the runs of about 10 s in which the rank was reported missing:

| The rank | Fill timeout | Release 0.1.0 | Now |
|---|---|---|---|
| Is idle | 1 s | 0 of 1 | 0 of 1 |
| Puts 64 MiB in 13,000 strided boxes; the threads are its own | 1 s | 6 of 7 | 0 of 6 |
| The same; the threads are another process's | 2 s | 2 of 6 | 0 of 6 |
| Is idle, and nicer by 9 than the threads | 1 s | 1 of 1 | 0 of 1 |
| Puts 64 MiB, and is nicer by 9 | 2 or 5 s | 3 of 3 | **3 of 3** |
| The same, for 45 s | 30 s | | 0 of 1 |

In the third row the old client finished no step, and the new one 5 to 7. In the fifth, the whole rank has a 240th of the core. Blocking puts
passed there, 3 of 3, so the likely cause is that the nicer thread loses the core in the middle of a turn, where the keeper cannot take the loop from it. That
would cost one time slice times the ratio of the weights, about 6 s. The keeper now [renews the lease meanwhile](renewing-through-voters.md#a-turn-that-is-held), but the step still turns incomplete.

## Suspension

A call already allowed for a stall before cutting itself short, but an answer that had waited in the socket was seen first, past the deadline,
and was final. The deadline itself now moves, by every gap of 2 s or more between the client's ticks, including the gap that it is in.
Shorter gaps do not count, or a timeout on a crowded core would never come.

## Commands that overran `--wait`

Reading every wait in the command found these. None is proven to be the hang that the command-line tests once had.

| Command | Fault |
|---|---|
| `put` from a pipe | It restarted its clock after the pipe, and so forgot the time spent connecting. Now only the pipe's own time is left out |
| `up`, `add`, `status` | Two waits in a row each had all of `--wait` |
| `put`, `get` | The goodbye waited 3 s more for a cluster that had just been given up |
| Any that polls, once it catches signals | It went on polling after one |
| `down` | It knew a node by its process id alone. If another process got that id, it waited 10 s and killed it. It now compares start times, since RHEL 8's kernel predates `pidfd_open` |

A process that gets no processor for 2 s counts as suspended, so on an overloaded machine a command may still overrun, by design.

## xxHash

Debian's library has entry points that choose the widest vectors, and conda's has not, under the same file name. Whichever is loaded first
serves the process, so bundling ours would not help. Debian's static library lacks those entry points too: a trial link failed.
xxHash is now compiled in from its header, once for each vector width. On blocks of 4 KiB in cache, with AVX-512, it does 63 GB/s
against the library's 62 (medians of nine, alternated, on a shared machine).

## An old glibc

A binary needs the glibc that it was linked against, and Debian 12's is 2.36. Linking it statically would not serve the libraries, and a container
of RHEL 8 needs an engine and has no C++20 compiler of its own. `make portable` uses conda-forge's GCC 12 with its system root of glibc 2.28. The source needed no change.

- The command brings libstdc++ along, since prometheus-cpp needs a later one than RHEL 8 has. The libraries cannot, because their program may have loaded the
  host's first. They link it statically, and hide it.
- conda-forge's compiler writes its own folder into every binary's search path, through its specs file. The built-in specs replace that.
- CMake leaves that folder out of the build's search path, and then looked for the libraries to bundle among Debian's. So it is named.

The highest symbol version is 2.27. The check runs everything under bubblewrap, with that glibc and GCC 8's libraries, and it refuses the ordinary build. It ran on a recent kernel,
not on RHEL 8's 4.18. The build takes about 25 minutes of processor time, so it is not part of `.ci/run`.
