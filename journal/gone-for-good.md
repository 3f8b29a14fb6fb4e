# Going on without nodes that are gone for good

**Problem.** In a trial of 0.5.0, three of five voters went off and never returned. `recover --accept-loss` and `remove` were both refused, since silent
voters may be serving. The only way on was to start empty nodes with their ids, which gave up every step, also those that the survivors held whole. With a
quorum but two hosts gone, readers got `unavailable` until someone thought of `remove --discard`, and the model stopped behind them after 5 s.

**Choice.** The operator names the nodes: `sluice recover --accept-loss --gone 0,1,2`. [No survivor can know](what-no-survivor-knows.md) that they are gone,
so it is told. The rest is built from parts that were there.

| Need | Part |
|---|---|
| Go on with a minority | A salvage, in which silent nodes that are all named need not be fewer than those that answer. Every other living node must still grant it |
| Fence the lost voters | The new founding of an [accepted loss](missing-disks.md). Its indices leap past theirs, and its leader keeps calling them. One that hears it leaves its group, finds itself removed, and exits |
| Keep whole steps | The rule for a ledger that was put back: complete steps stay, and the stream is in doubt from its first step that was not freed |
| Make gets say `data_lost` | `Remove`, by the client, once there is a quorum. So a cluster that never lost its quorum takes the same command, and has nothing in doubt |

## Nobody gets such a step untold

Earlier tries kept steps and [gave released ones twice](bugs/k07_reboot_drops_surviving_steps.md). These steps may come twice too. The difference is that the reader
hears so first. `Next` already reported a loss once for each consumer, and the loss now begins at or below the first kept step. But an open by number and an observer
never asked. The ledger has no name for an observer, so the answer carries the doubt, and each handle fails once. `sluice forget` ends that, but not the consumers' news.

| Option | Why not |
|---|---|
| Let plain `--accept-loss` do it | A script that runs it at a bad moment would split a cluster that is only partitioned. Three tests demand that it does not |
| Keep steps on flash without doubt | Their ends wait for two disks, and both may be gone |
| Apply the survivors' uncommitted entries | A deposed leader's may be of another history. They would save the last step at most |
| Refuse opens by number until a `Next` | A program that never calls `Next` would take kept steps for lost |
| Keep returning voters apart, with their data | They would go on serving a second history, to any client that found them first |

A partition can still leave two histories while it lasts. Nothing can stop that but the operator's word being true. When it heals, the lost voters' side ends, its
clients get `data_lost`, and so do the consumers of a stream that only it knew.

## What the simulator found

`sluice_sim --lost-voters` destroys most or all voters, at times with a rack, and in 60% of cases after they have committed alone for up to 2 s. The checker demands
each step that was complete on any survivor, and that a consumer has been told before it opens one. The first 40 seeds kept 29 steps, of which 3 had been ended.

| Finding | Outcome |
|---|---|
| With one host left the nodes became the domains. Changing back needed room for every window, though with one node a host it changes nothing. 8 of the first 224 seeds stayed unprotected | It changes back whenever that costs no room |
| The same with two nodes a host, where it does cost room. 5 of 1,000 | Open, and in the known issues. `status` gives the reason. The fault now spares a second host in such clusters |
| A node that had joined in the lost entries answered, but was not in the survivors' list, so the command called it silent. 1 of 1,000 | Only listed nodes are called silent |
| A step's catalog went with the voters, and the simulated readers asked for it for ever | The error says to release it. The simulated operator aborts it |
| An old handle's get said only that a kept step was lost | It adds that the steps can be read, in doubt |
| The command took 11 s, since it asked three nodes for the status first, and each waited for the silent | It asks one |

## On real processes

Clusters of 7 to 9 unoptimised nodes ran on a busy machine, in network namespaces where packets had to be dropped.

| Trial | Outcome |
|---|---|
| The voters were only cut off, with a writer and a reader on their side, or only paused | They exited 1.2 s after the network healed, or 0.2 s after they woke. Until then they took puts. Consumers were told, also of a stream that only they knew |
| Consent on both sides, one of which had a quorum | That side was fenced all the same |
| Consent in two minorities | Both serve and stay apart, and each one's status and log name the other |
| The command killed after the salvage, then the voters wake | They rejoin, and all steps stay in doubt |
| Consent twice, a second loss before the rewind, two racks of four, a reboot of all with steps on flash | Every whole step that was read was right, and came after the news |
| Export, and import into a new cluster | `Next` told, but an observer or an open by number did not. [Now all do](bugs/import_drops_doubt.md) |
| A running writer and reader | Of 51 waiting steps the reader lost just the 7 that the command named |
| Three voters or two other nodes are given up, and at once they wake, or the rest reboot, or all do | Those that woke exited, and the consent outlasted each reboot. Those that started again joined as new nodes, which `cluster.json` does not list. Puts and gets worked |
| 480 connects of 0.19 to 0.6 s, 16 at a time, with four of seven nodes paused; a wrong key; 40 commands on a host that stalls | No crash, hang or leaked descriptor. With 0.5 s, 85 of 96 connected, and with 0.6 s, which calls nodes in turn, 63. Each command named the wrong key, after 0.9 to 14 s. All 40 succeeded. Long round trips were not tried |
| Three workers of one group | **Only the first was told.** Now each is, before it takes a step. Failing afterwards, as an open by number does, would use up a delivery |

From consent to the first put took 3.6 s where the hosts refused connections, and 6.4 to 10.1 s in five runs where they were silent. So the goal of 10 s is
missed at worst. Of the slowest run that was traced, 3.6 s went on finding a node that answers. Each of three surveys then waits 1 s for the silent, and the salvage
3 s for late nodes. The last is a safeguard, and stays.

`bench/faults.py --lose voters` then timed it under a model at full speed, from consent until a new process had declared and put. Nodes were optimised, and the machine busy. The slow runs had two causes.

| Change | Runs | Consent to a put |
|---|--:|--:|
| None | 2 | 6.9 and 11.6 s |
| The command connects in a hurry, and a hurried client calls up to 16 nodes once its first has been silent for 50 ms. `sluice status` gains from that too | 30 | 6.7 to 12.3 s; the command itself, timed in 24 of them, 6.4 to 7.1 s |
| And it takes the named nodes out of the cluster file | 12 | 6.5 to 7.2 s |

The second was a wrong guess in the command. It listed the nodes of the status, which keeps a removed node until its removal is on disk. So the file often still had the silent hosts, and each new
client might wait 1 s for one and 2 s for the next, for as long as the file stayed. What is left is about 6 s of deliberate waits: three surveys and the salvage's.

The case that the simulator avoids is wider than it seemed. With five nodes on the host that is left, and one on each new host, even an empty cluster keeps
nodes as domains, since hosts would halve its room. Nothing is lost and the status says that a host is not covered, but its advice to restart a node does
not help there. The ledger cannot tell this cluster from one that began on one host, for which that rule is right. It is open, as
`test_one_host_left_stays_exposed`.

## Not built

The partial fix for rebooted voters, in which holders note a consumer's first get, [failed its trial](bugs/k07_reboot_drops_surviving_steps.md#a-third-try-holders-note-a-get). A salvage with no operator still keeps no step in memory.
