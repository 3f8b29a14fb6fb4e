# Starting and stopping a cluster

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

Rewriting that file cannot reach the copies that clients hold when no folder is shared. So a drained node now returns
under its old id and address, which the ledger already allowed, and `drain` and `remove` refuse the last founder. That
check is in the command, not the ledger, which does not know what the file lists. A cluster can therefore not yet move
entirely to other hosts.

## The default memory

Three quarters of a cgroup's limit, and half of a bare machine. The cgroup is also charged for socket buffers and page
tables, which no resident size shows. The quarter was a judgement. In a real version 1 group of 512 MiB, three default
nodes took 71 steps of 8 MiB with no reader, then refused; the group peaked at 301 MiB and never touched its limit. That
was with one client, so it says little about socket buffers.

## Linting

Debian 12's default clang-tidy 14 failed on every file: it has no `std::source_location`, and cannot parse libstdc++ 12's
`ranges::subrange`. It took 6.5 CPU-minutes to fail on about 30 files. Version 22, also in Debian 12, skips system
headers, and checked the whole tree of that hour, about 180 files, in 10.
