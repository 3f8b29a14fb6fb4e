# Sick nodes

**Problem.** A dead node cost almost nothing, and a slow one nearly everything. Every stripe touches most nodes of a small cluster,
every rank has a gateway, and every call goes through the leader. Timeouts did not help: a starved node answers just often enough.

**Choice.** Nodes judge each other. Each pings four others, compares them, and complains to the leader, which publishes a short
list of shunned nodes outside the ledger. Puts, gets, gateways, relays and the leadership all follow that one list.

## Why not leave it to the clients

A put already sends a late fragment elsewhere, and prefers nodes that are ready. I expected that to do half of the job. By itself it did nothing
for a node that pauses. My reading is that a tenth of the ranks have that node as their gateway, and the step waits for them.

Ten two-core VMs as nodes, 60 producers of 1 MiB and 10 readers on five more, at about 16 steps a second. The trouble starts after 5 s and lasts
for 12. Each row is one run on its own set of machines, so compare the shares. The last two columns are over 65 to 165 steps, not the
several hundred that a 99th percentile deserves: it is the second worst step, or the worst.

| Trouble | Design | Steps a second before | In its first 2 s | After that | Median stall, ms | p99 |
|---|---|---|---|---|---|---|
| None | Both | 16.8 | 17.5 | 16.7 | 53 | 87 |
| Paused 50 ms in 100 | 0.1.0 | 17.2 | 12.0 | 12.2 (71%) | 86 | 106 |
| | Neither | 17.0 | 11.5 | 11.6 (68%) | 93 | 108 |
| | Resending only | 16.0 | 10.0 | 10.6 (66%) | 97 | 104 |
| | **Verdicts and resending** | 17.2 | 15.5 | 16.4 (95%) | 58 | 82 |
| One core with 20 spinners | 0.1.0 | 13.8 | 7.0 | 6.6 (48%) | 140 | 286 |
| | Verdicts only | 12.2 | 9.0 | 14.1 | 64 | 154 |
| | **Both** | 13.5 | 13.0 | 14.5 | 60 | 107 |
| The same, on the leader | Both | 16.0 | 12.0 | 14.8 (93%) | 63 | 95 |
| Paused 10 ms in 20 | Both | 13.8 | 13.5 | 15.0 | 61 | 121 |
| Paused 500 ms in 1,000 | Both | 12.8 | 12.5 | 14.8 | 63 | 137 |
| The leader paused 50 ms in 100 | Both | 11.8 | 10.0 | 14.8 | 64 | 117 |
| One pause of 80 ms a second | Verdicts only | 16.2 | 16.5 | 15.8 | 54 | 126 |
| | Both | 18.5 | 17.0 | 15.9 | 55 | 125 |

The runs that start below 14 had a few stalls of 250 ms before the trouble, whose cause I did not find, so their shares flatter. Against the usual 16 to 17
they kept 83 to 94%. Resending earns its place in the first seconds of a starved node, and in the relapses. Nothing here helps with a rare 80 ms pause.
In all runs the nodes received and sent at most 0.4% more than the data and its parity.

On one quiet machine of 32 cores, with 64 producers of 2 MiB at 7.1 to 7.4 GB/s and the trouble there from the start, three runs of 100 steps kept
95 to 101% of the rate with a starved node, 87 to 102% with a starved leader, and 84 to 94% with a node paused for 50 ms in every 100. 0.1.0 kept 6% of it with a starved node.

With the leader's link losing 10% and adding 30 ms, 0.1.0's median put went from 17 ms to between 340 and 560 until the link healed. Now the lead
moves within 0.3 s, and no second's median changed: 15 to 16 ms in one run, and 18 to 21 in another.
[The switches](alternatives/sick-nodes/switches.patch) for these runs name their base commit.

## What to measure, and who decides

| Question | Choice | Why not the other |
|---|---|---|
| Which port? | The data port | The leader's control thread is always the busiest, and voters pause for snapshots, so each new leader would look sick. That is also why the old timeouts need a slack of over a second among 1,000 nodes, and this does not |
| Who watches? | Four peers | The leader cannot tell its own slowness from everybody's. Clients see a node twice a step, so their news is old ([bytes in flight](bytes-in-flight.md)) |
| Where is the list kept? | In the leader's pulses | In the ledger it would need a commit by the very leader that is sick, and each change would send every client the whole map |
| How does the client of a silent gateway hear? | From any open data connection | Dialling a second gateway whenever one is 50 ms late would be a storm of handshakes, just when the cluster is busiest |

These four were argued, not built both ways. The thresholds were compared by replaying recorded pings: 64,000 rounds of healthy Tidewater steps on
64 machines, 7,500 of a healthy cluster of ten, and one starved node. Under Tidewater a ping took 1.5 ms at the median, 40 at p99 and 78 at worst.

| An answer is late after | Late rounds in a row | Watchers | False verdicts, of 64 | Of 10 | Starved node found after, ms |
|---|---|---|---|---|---|
| A fixed 10 ms | 6 | 3 | 661 | 0 | 290 |
| A fixed 20 ms | 6 | 3 | 132 | 0 | 324 |
| Twice the peers' + 1 ms | 6 | 3 | 2 | 0 | 266 |
| Three times + 2 ms | 3 | 3 | 3 | 2 | 166 |
| The same | 6 | 1 | 3 | 1 | 241 |
| **The same** | **6** | **3** | **0** | **0** | **290** |

## Shun only when it pays

Ratios alone shunned healthy nodes: 125 times in ten minutes of Tidewater runs on 64 machines, and 1,174 times in the runs on 1,000 nodes, both before the rule for many accused. The verdicts' own figures
show why. Their median was 24 ms, against the peers' 7 and 4.6. A node that really set the pace of ten showed only 13 to 17 against 2.4. So no threshold on pings can
tell them apart: a machine that is half as fast as its peers has queues many times as long, and still does its share. What differs is the step, which takes 60 ms in the
one case and seconds in the other. The delay is paid a few times a step, and a verdict costs new connections and reads from parity.

So every node times how long steps are filled and read, and the delay must be a sixteenth of that. The largest steps under way count, by their quickest of the last eight
times, since a sick node or a late rank only makes steps slower. A lossy link costs more than its delay, so a node that moves under a quarter of what most do has no such allowance.

| Other way | Why not |
|---|---|
| Excuse a node that moves as many bytes as the rest | Behind a barrier a sick node does too, since all wait for it |
| Compare with the spread of all nodes' waits | The same few machines are always at its far end |
| Shun on trial, and keep the verdict if steps get quicker | That is flapping by design |

Those were argued, not built. Of the logged verdicts for slowness, the rule leaves none of the 125 with steps of 1 s, and 4 of the 1,174 with steps of 3 s.

On another 64 machines, which were 1.5 to 3 times slower than the first, 95 s of healthy Tidewater gave four verdicts, all on one machine. It was shunned even before
the load began, and twice it was silent for 0.14 s. A further 50 s gave the four verdicts for nodes that I paused, and no other. Three more, at 9 to 15 ms, fell between
runs, when no step was under way. The price is a later verdict in a job's first step, which has no time to go by.

## The slowest 1%

The ten nodes and the load of the first table, on one set of machines, with the trouble there from the start. Each row is one run of 300 steps, or 250 without verdicts
and with pauses. Hedging is a put's second send of a late fragment, and a get's rebuild of a late read from a shunned node.

| Trouble | Verdicts | Hedging | Steps a second | Median stall, ms | p99 | Median read, ms | p99 | Extra bytes in, out |
|---|---|---|---|---|---|---|---|---|
| None | **Yes** | **Yes** | 12.3 | 73 | 127 | 63 | 123 | 0.1%, 0.3% |
| | Yes | No | 11.6 | 77 | 159 | 63 | 119 | 0.0%, 0.2% |
| | No | Yes | 12.7 | 69 | 111 | 63 | 119 | 0.1%, 0.2% |
| Paused 50 ms in 100 | **Yes** | **Yes** | 10.9 | 81 | 158 | 68 | 156 | 0.0%, 0.2% |
| | Yes | No | 11.7 | 75 | 145 | 63 | 127 | 0.0%, 0.2% |
| | No | Yes | 9.4 | 102 | 134 | 100 | 125 | 1.0%, 0.2% |
| | No | No | 9.2 | 103 | 171 | 57 | 137 | 0.0%, 0.2% |
| One core with 20 spinners | **Yes** | **Yes** | 11.6 | 76 | 148 | 66 | 133 | 0.1%, 0.2% |
| | Yes | No | 11.4 | 77 | 151 | 61 | 132 | 0.0%, 0.2% |

Nobody was shunned in the healthy runs. The slowest 1% does not decide between these designs: the healthy runs alone range from 111 to 159 ms, and the machines' noise is
as long as the pauses. Verdicts win on the median and the rate. Hedging had the lower p99 where there was no verdict to help (127 against 159, and 134 against 171), and
none once the node was shunned, so it stays for the time before a verdict. A run of the starved node without verdicts is left out: it lost nothing, and I think that the spinners were in
another control group than the node. [The switches](alternatives/sick-nodes/hedging.patch) name their base commit.

On one quiet machine, three runs of 200 steps kept 99 to 101% of the rate with a starved node or leader, and 92 to 93% with the pauses. Before the rule above it was 98 to 103%, and 91 to 96%.

## A machine that vanishes

Voters also watch the leader. One that finds it silent, and has had no Raft message either, stops defending it, and the voters campaign in turns of 30 ms
so as not to split the vote. The pre-vote makes that a majority's opinion with no further message, and Raft's safety never rested on its timeout.

Tidewater on 64 machines with blocking puts; the other steps stalled for 906 to 1,075 ms:

| For 3 s | Verdict after, ms | That step's stall, ms | Its get, usually 1.5 to 1.65 s |
|---|---|---|---|
| A node paused, 0.6 s into the put | 155 | 1,026 | **3.2** |
| The top relay paused, 0.9 s in | 235 | 1,195 | **3.1** |
| The leader paused, 0.6 s in | 203 | 993 | 1.9 |
| A node paused, 1.0 s in | 207 | 1,186 | 1.9 |
| The leader cut off during the put | | 1,195 | 1.7 |
| The top relay cut off during the put | | 1,028 | 1.8 |
| A node cut off during the get | | | **3.6** |

Three gets lasted until the node came back. In both of the paused ones, the log shows a false verdict on a node one or two places from the missing one, and so in the same
stripes. Each way that I found for a get to wait so long needs such a second trouble, or a missing piece of news. All but the last have a test that failed before.

| The get waited because | It took, simulated | Now |
|---|---|---|
| With two nodes suspect, it asked the silent one as a last resort | 4 s | A rebuild looks for a better set every 20 ms |
| A silent node ranked no worse than a slow one. The client's own patience had grown with an earlier lull | 2.7 s | Silent ranks below slow |
| The news came while parity was no way out, and it never looked again | 2.7 s | The news hands the read to a rebuild, which keeps looking |
| The node was declared dead meanwhile, and so got a last resort's patience | 4 s | That is news too |
| Another source had refused once, and was out for the round | 4 s | It is tried again, after pauses that double |
| A stand-in sent the read back to a holder that had fallen silent meanwhile | | The read takes up the news that it missed |

One way is left. If a fragment has moved since the get was planned, and another node of its stripe is silent, the get waits 4 s before it asks the ledger again.

With four more pauses of 3 s on the slower 64 machines, the steps' gets took 2.0 to 2.4 s in three, like the 2.0 to 2.9 s of the other steps. The fourth fell in the first step,
whose get ended before the node came back. Gets were too slow there to prove much. The stalls in those three were 1.4 to 1.7 s, among others of 1.3 to 1.95.

## What went wrong

- **A starved node looks well once it is shunned,** since the scheduler favours a thread that mostly sleeps. It was taken back after 2 to 3 s,
  and relapsed. Hence the holds of 1, 4, 16 and 60 s. The rows above include those relapses.
- **A node that many readers want looks sick,** and parity is the worst cure: it gives eight nodes the load of one. So a node that moves twice the
  median's payload is excused. At first the excuse ended with the burst, while the complaints lasted a second longer. With 2,000 readers of 8 MiB that
  gave over 40 verdicts in 20 s, and 27% more traffic. The excuse now also follows a mean over 2 s.
- **Rebuilding every read of a shunned node** was the first version. With 2,000 readers on one overloaded machine it sent 28% more than
  they asked for, where 0.1.0 sent 1% more. A get now asks the node first.
- **Three healthy nodes were shunned briefly** during the gets around a paused node, whose load is uneven. One was the leader, and handed over.
- **1,000 nodes on 200 two-core machines got about 1,150 verdicts in two runs of `headroom.json`,** up to 121 in a second, and on 142 of the machines. The median was 24 ms
  against the peers' 4.6. Four watchers with three comparisons each cannot see that a cluster's waits are widely spread, and the leader can. So when more domains are
  accused than could well be sick, a node must be three times worse than the first one too many. The leader also weighs the complaints once a tick, no longer at each message.
  Replaying the logged verdicts through that rule leaves 48 of 1132 for slowness; 20 more were for silence. That was not enough: see [above](#shun-only-when-it-pays).
- **On 64 healthy nodes the lead moved six times in 9 s** while readers drained a backlog, with some 15 verdicts at 9 to 35 ms. That run predates the rule above.
- **Nodes that had left their place in the tree missed the news** when their new relay vanished, and waited out the old timeout: 1.04 s among 1,000 simulated nodes.
  The leader now also tells those that up to three detours would put below that relay.
- **A new leader greeted only the top of the tree,** and not the few nodes that a detour had put directly below the last one. They waited 1.1 s among 1,000 simulated nodes.
  It now allows for three detours too.
- **A node that the leader could not hear took a detour at random,** often back under the relay at fault, and each try cost a second. With over half of 48 simulated nodes below
  such a relay, a step waited over 2 s in 19 seeds of 60. The detour now leaves that whole branch of the tree, and none of 120 seeds does.
