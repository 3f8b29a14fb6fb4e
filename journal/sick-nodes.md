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

Three gets lasted until the node came back. Reading the code gave one way for that: when a second node of the stripe is also suspect for a moment,
a rebuild asks the silent one as a last resort, and waits 4 s although the other has long answered. A test shows that case, and a rebuild now looks for a
better set every 20 ms. The 64 machines have not been run again since, so it is not proven that this was their cause.

## What went wrong

- **A starved node looks well once it is shunned,** since the scheduler favours a thread that mostly sleeps. It was taken back after 2 to 3 s,
  and relapsed. Hence the holds of 1, 4, 16 and 60 s. The rows above include those relapses.
- **A node that many readers want looks sick,** and parity is the worst cure: it gives eight nodes the load of one. So a node that moves twice the
  median's payload is excused. At first the excuse ended with the burst, while the complaints lasted a second longer. With 2,000 readers of 8 MiB that
  gave over 40 verdicts in 20 s, and 27% more traffic. The excuse now also follows a mean over 2 s. That has a unit test, and no run on the 64 machines.
- **Rebuilding every read of a shunned node** was the first version. With 2,000 readers on one overloaded machine it sent 28% more than
  they asked for, where 0.1.0 sent 1% more. A get now asks the node first.
- **Three healthy nodes were shunned briefly** during the gets around a paused node, whose load is uneven. One was the leader, and handed over.
- **1,000 nodes on 200 two-core machines got about 1,150 verdicts in two runs of `headroom.json`,** up to 121 in a second, and on 142 of the machines. The median was 24 ms
  against the peers' 4.6. Four watchers with three comparisons each cannot see that a cluster's waits are widely spread, and the leader can. So when more domains are
  accused than could well be sick, a node must be three times worse than the first one too many. The leader also weighs the complaints once a tick, no longer at each message.
  Replaying the logged verdicts through that rule leaves 48 of 1132 for slowness; 20 more were for silence. Those machines have not been run again.
- **On 64 healthy nodes the lead moved six times in 9 s** while readers drained a backlog, with some 15 verdicts at 9 to 35 ms. That run predates the rule above.
- **Nodes that had left their place in the tree missed the news** when their new relay vanished, and waited out the old timeout: 1.04 s among 1,000 simulated nodes.
  The leader now also tells those that up to three detours would put below that relay.
