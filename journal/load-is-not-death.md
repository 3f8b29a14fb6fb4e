# Load is not death

At full size, live nodes were [declared dead and the leader changed](between-machines-0.6.0.md), with no fault. A model looked for the causes on one
machine of 32 cores, whose load was 80 to 200. So trust the counts here, and not the times. **None of this has run at full size.**

## Reproducing it

Nodes were put in control groups with 2 ms of every 20, under `sluice bench` with 16 or 32 ranks to a client.

| Tried with 0.6.0's nodes | What it showed |
|---|---|
| 20,480 + 4,096 ranks on a mesh, on 5 nodes, and on 7 with twice the time | No death and no new leader. The clients were short of cores too, so their calls came spread out |
| 8,192 tiles and 1,024 readers of columns, on 3 nodes | 7 new leaders in 60 s, and 3 and 2 in 50 s. With the changes below, none in three such runs |
| 4,096 tiles and 256 readers, which is the case `starved` of [the benchmark](../bench/at_the_limits.py) | 0, 1 and 1. With the changes, none in three runs |

No run had a false death, so those rules rest on the simulator (`LateNodes`), which stalls one thread of a node.

## Four causes

**A turn lasted as long as clients had requests.** Each ready socket was read, up to 1 MiB, before any timer. A client's connection now
[gives way](../src/io/loop.h): peers are read first, and all clients share 4 ms of a turn, in the order of their arrival. Calls that are woken in a
crowd go on in such slices too. A node renews the leases of clients whose bytes it has not had time to read. Otherwise its punctual heartbeats would
prove them silent.

| Option | Verdict |
|---|---|
| Queue decoded requests in the control port | The queue would need a bound of its own. In the kernel, TCP pushes back |
| Answer unread clients with a pong, so that they stay | Written, and dropped unmeasured. It costs as much as serving a ping, which is the work that the node has no time for |
| A thread for heartbeats | It would speak for a control thread that hangs, and Raft's messages need the log |
| Two queues in the loop | Chosen |

A single request, entry or snapshot is not cut, so the bound is a slice and the longest of those.

**The data port could convict a node, but never acquit it.** An answer from the leader's data port now puts an election off, until 0.75 s and the slack
have passed. Longer would be worse than an election, since gateways then call themselves unhealthy. Watchers also list who answers in their
heartbeats, and such a node is given 15 s. Only an answer counts, and not the lack of a complaint: when a rack is lost, nobody finds its nodes silent at
first. So a process that has died or stopped is replaced as soon as before. **The price** is paid by a control thread that hangs alone, or a control port
that alone is cut off: about 1.2 s for a leader where it was 0.45, and 15 s for a death where it was 5.

**Nodes misread their clocks.** A node's own stall counted as its upstream's silence, and sent it on a detour. A large cluster's election timeout fell
to 300 ms for one tick in every 10 s. And a watcher hung up after 1 s on a node that was merely that slow, which a new connection only makes slower.

**A shunned leader hands over, and load follows the lead.** I had expected the slices to end all changes. But on a quiet machine the starved case still
had 1, 6 and 3, and each that I then saw in a log was a handover: every node at its quota is found slow in its turn. The one change of a run at a
quarter of the full size was a handover too. If other nodes are late or have lately been shunned, complaints must now last 3 s first. A leader whose
entries commit three times as fast as its data port answers stays in any case. A sick leader among healthy nodes leaves as soon as before.
The quiet machine then had no change in three runs.

## What is left

- A whole machine that is paused for over 100 ms looks exactly like a dead one, and still loses the lead.
- That run at a quarter of the size had 154 verdicts on slow nodes, nearly all on four of its eight machines. The rules for those are unchanged.
- Lost packets on a crowded link could explain the deaths, the commits of 5 to 10 s and the failed calls back all at once, since TCP's pauses double.
  Nobody has counted them. `TCP_THIN_LINEAR_TIMEOUTS` on the peers' connections is untried.

## What a step costs a control thread

This is a profile of one of 7 nodes, over 8 steps of 20,480 + 4,096 ranks, half of them behind a backlog. It leaves out polling.

| For a step | ms |
|---|--:|
| Applying its commits, pins and releases, and its catalog's commands | 118 |
| Serving a seventh of the clients, of which plans are half | 102 |
| Auditing a seventh of the fragments | 26 |
| Encoding its catalog again, for the node's own pages | 19 |
| Hashing the ledger | 7 |
| All, with the sockets | 430 |

Among 128 nodes the second and third are an eighteenth of that. So applying takes about 6 µs a put, and **cannot explain stalls of seconds**. Its profile
is flat. The one clear waste was parsing each put's outline, for its table's size and again for its catalog, and both are gone. I did not measure the gain.

At a quarter of the full size, the one staging machine that was profiled was half idle, and half of its control threads' time was in the kernel. The stall
beside the readers was still 3 to 7 times the calm one, where **the goal is 2**. I considered fewer and larger entries. But only two are uncommitted at a
time, so they already grow as commits slow down. At full size the ranks' hosts were 86% busy then, so I would look there next.
