# The trade-offs, between machines

**Problem.** Defaults that were chosen on loopback might be wrong on a network.

**Choice.** Each rank keeps to its own ten nodes, and does not share them with its neighbours. The other defaults held.

[speed.md](speed.md) settled the defaults on loopback, which flatters wasteful designs. These are the same
questions on 20 two-core nodes and 20 four-core rank machines, whose network is a tunnel on those cores.
One build had switches for the variants. Every run is listed, and each was verified. The hosts are shared,
so differences under 10% mean little. Defaults are bold.

`tidewater` here has 1,280 producers and 160 consumers, and so the full workload's ranks and bytes for
each node. Figures are GB/s written.

| Question | Workload | Options |
|---|---|---|
| Largest fragment | `tidewater` | 64 KiB 3.8 (3.3 without [turns](bytes-in-flight.md)); **256 KiB** 5.2, 5.1, 5.2, 4.9; 1 MiB 4.6, 4.5 |
| Smallest fragment, for puts of 507 KiB | `lockstep` | 16 KiB (8+1) 0.87, 0.86; **64 KiB** (7+1) 0.87, 0.63; 256 KiB (a mirror) 0.82, 0.82 |
| Nodes' replies | `tidewater` | **lent** 5.2, 5.1, 5.2, 4.9; copied 4.9, 5.0 |
| Data threads on two cores | `tidewater` | **1**: the same four; 2: 4.8, 4.7 |
| Placement | `tidewater` | neighbours share ten nodes 4.1, 4.3; **each rank has its own ten** the same four; every rank uses all 4.6 |
| Waiting for a batch | `tiny`, no barrier | **never** 0.052, 0.050; the leader waits 1 ms 0.052, 0.051 |

- **Placement is the one answer that changed.** On loopback it did not matter. Between machines a rank
  should stick, but not with its neighbours. Puts with fragments under 128 KiB still share their
  neighbours' nodes, so that their readers have few to ask.
- I expected larger fragments to win, since they do save packets (21 kB each, against 18). But a put of
  3.8 MB is then one stripe, with twice as much in flight. On 64 nodes they gave 9.5 against 12.3, in a run
  whose steps took from 1.1 to 2.2 s.
- Lending pages gained 18% on loopback, and at most 4% here, where the tunnel copies every byte again.
- A millisecond's wait cost a quarter of `tiny`'s rate on loopback. Here a step takes 20 ms, and it
  neither costs nor gains.
- Striping small puts costs no time, and a mirror takes 1.75 times the memory.
