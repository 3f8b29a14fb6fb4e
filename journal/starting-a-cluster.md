# Starting and stopping a cluster

**Problem.** Job scripts start and stop clusters on shared machines, among the leftovers of killed runs.

**Choice.** A local cluster gets a loopback address of its own, a node is known by the lock that it holds, and a run has a name.

The users start Sluice from job scripts, on shared machines, after earlier runs were killed. Four things had to hold:
ports survive a node's restart, two deployments never clash, `down` touches only its own, and leftovers mislead nobody.
The options that were not chosen below were rejected by reasoning, and not built.

## Ports

`cluster.json` lists the founders' control ports, so a restarted node needs its old one.

| Option | Trouble |
|---|---|
| Bind port 0 on 127.0.0.1 and remember it | The port is in the ephemeral range. While the node is down, any of thousands of clients can take it as a source port |
| A random port below that range | Another deployment finds it free while the node is down |
| **A random address in 127/8 for each cluster, with ports from 20000** | Chosen. The ports are outside the ephemeral range, and other clusters are on other addresses |

It also removes the race between finding a free port and the node binding it, so `up` can write `cluster.json` first
and start all nodes at once. 64 nodes of 64 MiB took puts after 0.27 s and were gone 0.55 s after `down` began; 9 nodes
of 512 MiB took 0.54 s. Each is one run, on 32 cores shared with other work.

## Which process is a node

A pid on file can be a stranger's by the time that `down` reads it. Instead a node holds an `fcntl` lock, and `F_GETLK`
returns the holder's pid: the kernel keeps that true. `flock` cannot name a holder. The price is POSIX's rule that
closing any descriptor of the file drops the lock, so a node never asks about its own folder.

Shared memory is named after the cluster's folder as well as its id, so that `down` still finds it after `rm -r` of the
folder. A data folder is recorded before it is created, so a crash in between leaks nothing.

## The same run, or a new one

After every node is killed, the same command must recover the data, but the next job in the same folder must see none of
it. The files look the same in both cases, so no handshake among the nodes can tell: the user's intent is needed. It is
the run's name, which under Slurm is the job's id and so costs the user nothing.

## A wrong guess: replacing nodes with new ids

The first version refused to start a removed node again, and a rolling upgrade was "add a new id, drain an old one". The
first run of `Membership.EveryNodeCanBeReplacedInTurn` drained the third founder and left a healthy cluster, with its
data, that nobody could find: `cluster.json` lists only founders.

Rewriting that file cannot reach the copies that clients hold when no folder is shared. So a drained node was made to
return under its old id and address, and `drain` and `remove` refused the last founder. That served upgrades in place,
but a cluster could never move to other hosts.

Now those two commands do rewrite the file, with a list of the present nodes beside the founders. Where no folder is
shared the operator copies it, as at the start; only new processes need it. Founding asks every node on that list too,
since founders that had all left and came back empty would otherwise start a second cluster under the first one's name.

## A lock that outlived its process

Once, under ThreadSanitizer, a node restarted after `kill -9` found its arena locked, although the old process had been
reaped. We guessed that something was reading its `/proc` files, and made the new one wait. A small program that locks
and maps a file, is killed and is waited for showed otherwise, on Linux 7.3:

| The victim | Still locked after `waitpid` |
|---|---|
| Has started 0, 1 or 3 threads | 0 of 120 |
| Has just started 5 threads | 300 of 300, for up to 179 ms, and much the same with a reader of `/proc` |
| Started 5 threads 0.6 s ago | 0 of 12 |
| Has just started 5 threads, and locks through a descriptor that it does not map | 0 of 940 |

A mapping holds the open file, and with it the `flock`. The kernel grows a process's private futex table as threads are
added, and holds the address space for RCU grace periods while it does (`futex_ref_drop`), which fits these figures.
The test kills nodes moments after they start. The lock now has a descriptor of its own.

## Following the manual in unusual orders

Scripts ran the documented commands against local clusters of 3 to 6 nodes of 64 MiB, with steps in memory and on flash,
and compared every byte afterwards.

| Sequence | What happened | Now |
|---|---|---|
| Two of three nodes are killed, then restarted from a shell outside their Slurm job | The run's name was `default`, so both deleted their data at once. Every step was lost | Refused while the old cluster answers |
| Stop, `mv` the folder, `up` | The record held the flash folder's old path. Spilled steps read as lost, and `down` left them | A data folder inside the node's own is found there |
| `add`, whose node cannot start | Exit code 0 and an id: only running nodes were awaited | Fails with the node's last words |
| Two `up` at once | In 2 of 3 tries each spoiled the other's cluster | They take turns, by `flock` on the folder |
| Two `add` at once | Both printed the same id, for one node | The same |
| `rm -r` the folder, then `down` | Exit code 0, and the nodes ran on with their memory | A node also holds a lock in its memory folder |
| `rm cluster.key`, `down`, `up` | `down` left `local.json`, so `up` failed for good | Removed |
| `down` with read-only flash | It stopped at the first node, and left the others' memory | It removes what it can, then fails |
| `drain` off read-only flash, then `up` | The node failed to delete its files before it recorded its removal, so it was started again | It records that first |
| `drain`, then `add` at once | A new id, as the drained process had 250 ms left to live | `drain` waits for a local process |
| `drain` or `remove` of a stopped node, then `up` | It was started again | Its record is marked. `drain` also deletes its data, as the history check insisted. `remove` keeps it, in case of a mistake |
| `kill -9`, then `remove` at once | "is up, not dead", while `status` showed it down | `remove` waits for the verdict |
| `node --parity 2` in a run founded with 1 | Ignored | Refused |
| `wait --dir` on a folder of `up` | Waited out its time for a run that nobody had started | Waits for that cluster |

For the first, the old record could have been kept until the new run is founded. That needs two records in a folder, and
asking costs only a second at the start of a job that finds leftovers. Looking at the other nodes' locks does not work:
a node of the new run holds its lock before it has rewritten its record. Refusing every change of name would make a
killed job hinder the next.

No byte was lost by removing a node of three and adding one, a drain off vanished or read-only flash, a restart with
less `--flash` than was in use, or a second process under a running node's id. A `kill -9` of `up` in its first
milliseconds can leave a key or a draft file that `down` does not remove; they hinder nothing.

## The default memory

Three quarters of a cgroup's limit, and half of a bare machine. The cgroup is also charged for socket buffers and page
tables, which no resident size shows. The quarter was a judgement. In a real version 1 group of 512 MiB, three default
nodes took 71 steps of 8 MiB with no reader, then refused; the group peaked at 301 MiB and never touched its limit. That
was with one client, so it says little about socket buffers.

## Linting

Debian 12's default clang-tidy 14 failed on every file: it has no `std::source_location`, and cannot parse libstdc++ 12's
`ranges::subrange`. It took 6.5 CPU-minutes to fail on about 30 files. Version 22, also in Debian 12, skips system
headers, and checked the whole tree of that hour, about 180 files, in 10.
