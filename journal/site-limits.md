# Working on a site as it is

Each of these stopped a first run on a host that was otherwise sound. The rule was to make the default work, and to name the cause
only where nothing can work. Options that are not said to have been tried were rejected by reasoning.

## The end of a Slurm job

An exit trap cannot run `srun` once the job is ending, so arenas stayed on the hosts. A janitor process would be killed with the node.
With `--discard-on-exit` the node unlinks its arena as soon as it is mapped, which holds under SIGKILL, and deletes the rest on SIGTERM.
The price is that a crashed node comes back empty.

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

I could not make the old client lose its lease on Linux 7.3, with 32 or 128 busy threads, so that half rests on the report and on reasoning.
What did show was a non-blocking put of 32 MiB beside 32 of them: 4.2 and 7.3 s before, and 1.1 s after (single runs, on a shared machine).

## Suspension

A call already allowed for a stall before cutting itself short, but an answer that had waited in the socket was seen first, past the deadline,
and was final. The deadline itself now moves, by every gap of 2 s or more between the client's ticks, including the gap that it is in.
Shorter gaps do not count, or a timeout on a crowded core would never come.

## xxHash

Debian's library has entry points that choose the widest vectors, and conda's has not, under the same file name. Whichever is loaded first
serves the process, so bundling ours would not help. Debian's static library lacks those entry points too: a trial link failed.
xxHash is now compiled in from its header, once for each vector width. On blocks of 4 KiB in cache, with AVX-512, it does 63 GB/s
against the library's 62 (medians of nine, alternated, on a shared machine).
