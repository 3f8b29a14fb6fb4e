# Both targets between machines

## The questions

One machine of 32 cores and 125 GiB could not answer these. Each was written down before its machines were borrowed.

1. **Do 20,480 + 4,096 ranks work on a mesh, behind a backlog, with no flash?** On one machine they must share clients, which hides what 24,576 leases, plans and sets of connections cost, and the mesh had 2 million cells
   where the target has 335 million. Release 0.3.0 stalled for 87 s behind six steps on 52 machines. As many should answer it: 32 of 4 cores with four nodes each, and 20 of 8 cores for the ranks.
2. With a client for each rank, those had 1,229 clients on a host, ten times the target's most, and were very slow. **Is that the number of clients, or their density?**
   The same staging machines with 192 rank hosts of one core, and so 128 ranks on each, will tell.
3. **Do arenas of 28 GiB, and 128 ranks that queue for one link with 62 GB, work within default timeouts?** That is the 2 TB step at an eighth of its size, on 12 nodes and 4 rank hosts. A mistake at full size would cost eight times as much.
4. **Does a step of 2 TB work, with default timeouts, while a machine is destroyed?** It needs 2.26 TB of memory for one step. That is 88 machines of 32 GiB, and 32 more for the ranks.

All machines were virtual, with AMD EPYC cores. Their network is a tunnel that runs on those cores, with a round trip of 2 ms. It carried up to about 8 Gbit/s a machine, and at most 60,000 to 90,000 packets a second, in and out together.
Hypervisors withheld up to 60% of some machines' CPU time. Every figure is from one run of a release build with default settings.

## The mesh

These ran at `ad47a3eb`, on 128 nodes of 3 GiB. The workloads are variants of `mesh-20480.json`: 335,544,320 cells, which is ICON's grid at 1.25 km, in four arrays of float32. So a rank puts 256 KiB, and a step is 5.4 GB.
With `scatter` 2,048 a rank owns about 8 runs of cells, and a reader needs parts of 40 puts. With 128 those are 128 and 640.

### First steps and later ones

The values are `land`, and producers wait for the readers. Times are in seconds, for each step in order.

| Clients | Cut | Stall | Whole step |
|---|---|---|---|
| About 8 on each of 20 hosts | The bare put; the bare get | 0.69, 0.62, 0.71 | 1.10, 1.12, 1.08 more |
| | Blocks | 0.76, 0.57, 0.62, 0.63 | 1.7, 1.1, 1.5, 1.5 |
| | `scatter` 2,048 | 2.74, 0.67, 0.76, 0.49 | 7.0, 2.9, 2.6, 2.0 |
| | `scatter` 128 | 1.09, 0.74, 0.42, 0.40 | 10.3, 9.0, 7.8, 8.1 |
| 1,229 on each of 20 | Blocks | 6.9, 3.6, 5.4, 5.9, 7.0 | 14.1, 5.8, 6.9, 7.7, 8.3 |
| | `scatter` 2,048 | 9.9, 10.7, 7.9, 3.3, 5.3 | 29.3, 24.7, 27.4, 9.6, 26.0 |
| | `scatter` 128, **failed** | Not reported | 19.8, 28.5, 34.7, 22.0, and one unfinished after 67 |
| 128 on each of 192 | The bare put, in requests of 64 KiB; the bare get | 1.03, 1.33, 1.97 | 1.81, 1.79, 1.41 more |
| | Blocks | 2.8, 2.8, 2.3, 2.8, 2.1 | 4.8, 5.2, 4.5, 4.6, 3.0 |
| | `scatter` 2,048 | 7.2, 2.0, 2.2, 2.4, 3.7 | 15.3, 12.7, 11.2, 12.7, 11.4 |
| | `scatter` 128 | 7.0, 3.5, 2.8, 3.9, 3.7 | 30.0, 22.3, 29.6, 30.3, 26.9 |

The goal was a first step within three times a later one, and within twice the first in blocks. The first half is met in every row, at 1.1 to 2.7 times the median of the later steps. **The second is missed,** at 3.2 to 6.3 times wherever the hosts were not overcrowded.
As [on one machine](directory-of-lists.md), what is left is the cost of every step: a reader fetches a small part of many puts.

In the failed run, the benchmark stopped itself because the last step had not been read after 60 s. I had given it that `--patience`, where its default is 180. No call had failed for good, and no value was wrong. The nodes were still sending, at a few MB/s in all.
I have no trace of which readers were left.

I had also forgotten that `/dev/shm` is half of a machine's memory. For the first two runs with 1,229 clients a host, the nodes had 1.9 GiB each and said why. They took the rest by themselves when I enlarged it.

### Why a client for each rank is slow here

Both the number and the density matter. Spreading the same clients over 192 hosts halved the step with `scatter` 2,048, and left it four times as long as with shared clients.

- Ranks that share a client share its connections, so many requests travel in one packet. A client for each rank sends each in its own, and each staging machine had 24,000 connections.
- The machines that fell behind were at the tunnel's limit on packets. On the crowded rank hosts that was 80,000 to 90,000 a second, with under 70 MB/s of data. Of the 32 staging machines, two stood at 55,000 to 70,000 while most had 30,000.
- Flow control copes badly with that. Its budget is in bytes, and it follows delay. On most crowded hosts the budget for gets grew to 300 MB, which is every reader's whole get. On the busiest it swung between 32 KiB and 110 MB within three seconds, and answers took up to 5.6 s.
  With 128 clients a host, answers that took over a second shrank it to 32 KiB, and that host then received nothing for two seconds.
- A host's queue has 512 seats, so half of 1,024 producers were not held back at all.

I suspected two socket options of making the storm: the least retransmission time of 20 ms, and keepalives after 10 s on all those connections. I dropped them from every process with a preloaded library, and ran `scatter` 2,048 on the 192 hosts.

| In the order run | Whole step, s |
|---|---|
| As it is | 15.3, 12.7, 11.2, 12.7, 11.4 |
| Linux's own retransmission time | 14.5, 11.6, 11.1, 9.0, 7.6 |
| As it is | 17.9, 12.3, 10.9, 10.5, 7.6 |
| Linux's own, and no keepalives | 11.5, 9.7, 7.2, 9.2, 8.9 |

The first guess was wrong. Keepalives may cost a fifth, but one run does not show it, and they are how a vanished host is noticed. I changed neither.
What would help is fewer packets, by letting a host's ranks share their connections, and a budget that counts requests and losses. Neither was built. A real network card carries many times as many packets, and at the target's bytes a part is 370 times as large, so this may not arise there. That has not been measured.

### A backlog

With about 8 clients on each of 20 hosts, `scatter` 2,048, and noise. `mesh-20480.json` holds analysis back until 43 steps are unread, which took 81% of memory.

| Unread steps before it | Median stall, s | Worst | The median node's ledger, MiB | Its pages of catalogs | Its heap |
|---|--:|--:|--:|--:|--:|
| 1 to 10 | 0.84 | 1.04 | 58 | 1.0 | 56 |
| 11 to 20 | 0.87 | 1.07 | 64 | 1.9 | 57 |
| 21 to 30 | 0.92 | 1.38 | 56 | 3.2 | 57 |
| 31 to 42 | 0.92 | 1.63 | 60 | 4.4 | 56 |

The sizes are from a sample near the end of each range, and 39 MiB of the ledger was there before the run. A further step costs a node 0.11 MiB. No step waited for room. The two steps that were put while the readers caught up stalled for 2.3 and 2.4 s, and the ledger then reached 94 MiB.

With 24 arrays a step is 32 GB, as in the run in which 0.3.0 stalled for 87 s. Behind one to seven unread steps the stalls were 3.4, 3.6, 3.7, 3.6, 3.2, 3.4 and 3.4 s, and memory reached 87%. The bare put took 3.0, 3.2 and 3.0 s.
The first step took 4.6 s, and the three that shared the network with readers took 8.0, 6.8 and 8.5.

### A machine with four nodes is destroyed

The first two rows are one run of `mesh-20480.json`. Times count from the machine's last answer to a probe, which was sent every 0.1 s.

| Clients a host | Unread steps | Declared dead after, s | The stall of that step, and of its neighbours | Protected again after, s |
|---|--:|--:|---|--:|
| 8 | 1 | 5.2 | 2.4; 1.0 and 0.9. With no fault it was 1.9 | 7 |
| 8, and it had the leader | 32 | 5.5 | At most 1.2; 0.7 to 1.1 | 71 |
| 128 | 9 | 5.4 | 2.8; 2.3 and 2.2 | 67 |

Three things were worse than I had hoped.

- As repair began, in both of the first rows, one step waited for room in the ledger: for 0.7 and 1.7 s. Those steps stalled for 2.2 and 3.5 s. So the deep backlog's fault added 2.6 s to a stall, where the goal is 2. I take the cause to be the catalogs that repair brings back.
- Repair of a backlog took over a minute, since it gives way to puts and gets, and these never paused.
- In the last row, the step that was put while 4,096 readers caught up and repair went on stalled for 21 s. At the end of the first run, one step waited 2.7 s for memory, of which the two dead machines had taken a sixteenth.

### Drift

1,000 steps of 4 KiB a rank took six minutes, on 21 million cells with `scatter` 512, a queue limit of 2 and shared clients. 200,000 would have taken 20 hours.

| Hundreds of steps | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Median stall, ms | 325 | 323 | 308 | 383 | 300 | 347 | 353 | 287 | 298 | 341 |
| The median node's heap, MiB | 63.1 | 62.5 | 62.5 | 62.5 | 62.5 | 62.5 | 62.5 | 62.5 | 62.5 | 62.5 |

### A put of 50 days

On the hosts of one core, `sluice history` gave three steps a longest put of 4,294,967 s. A client takes a gap of 2 s between its ticks for a suspension, and leaves that out of a call's time. The gap counts from the last tick, so for a call that began just after it, the
time came to about -20 ms. A commit carries that number unsigned. The time is now never less than 0, which `TimeSpent` tests. Only the history and its histogram showed the error.

## The 2 TB step

`tidewater-full-size.json` has 4,096 producers of 488 MB and 512 readers, each a process of its own, with `land` values in float64. Every timeout of Sluice's was its default. The benchmark's own `--patience` was 10 minutes, since it sees only whole steps.

**The ranks' memory.** Whole arrays would take 4 TB on the ranks' hosts. If all ranks shared one array, a misplaced tile would pass the check. So with `reuse_memory` a rank puts eight arrays of 61 MB in turn from the same memory, and seals with the last.
Readers get and verify them likewise. Every value still depends on its step, array and place. The stall includes generating seven of the arrays, and no single put has 488 MB.

**The nodes' memory.** A node of `--memory 28GiB` holds 28.3 GB, and admission reserves 2.26 TB. So 80 nodes are the least, and 88 leave a tenth spare. Only one step fits, so producers wait for the readers. Packed, a step took 1.18 TB.

### At an eighth of the size

This was `ad47a3eb` with the new benchmark. Two steps of 250 GB stalled for 65 and 54 s, and were read in 70 and 81. A machine was destroyed early in the second. It was declared dead after 5.0 s, and the cluster was unprotected for 17. Every value was right.

### At full size

This was `d229eb8a`, which is before `core` was divided into layers. All 120 machines had 8 cores. All three steps were read back and verified, no put was refused, and nothing was left allocated. The largest node reached 26.9 GiB.

| Seconds | Stall | About 90% of the ranks had sealed by | The longest of its puts | Reading and verifying |
|---|--:|--:|--:|--:|
| Step 0 | 124 | 66 | 29 | 176 |
| Step 1. The leader's machine was destroyed when half was put | 204 | 70 | 77 | 133 |
| Step 2, on 87 nodes | 101 | 80 | 18 | 130 |
| The bare step afterwards, on those 87 | 125 | | | 37 for an eighth of the bytes |

The third column is from a status every 9 s. The bare step does not pack, so it moves 1.9 times as many bytes. Its get ran at an eighth of the size to save ten minutes of 950 cores, and eight times its time is only a rough guide.

Another node led 0.2 s after the machine's last answer. It was declared dead after 5.3 s, and the cluster was unprotected for 53 s, in which 7.5 GB were rebuilt.

**One rank host set the stall of each of the first two steps, and I do not know why.** In step 0, exactly one host's worth of ranks, 128, were left for the last 50 s. In step 1 as many were left for the last 125 s, and the last seal came from another host.
The other hosts took about as long as with no fault. Either the hypervisor was withholding that host's cores, or flow control had [starved it](noisy-hosts.md), as it did in the mesh's runs, or both. I sampled the budget of only one rank host, which was not a slow one.
So this run does not show that the fault was not the cause of step 1's extra 80 s. The next one should log every rank host's budget and stolen time.
