# How a put is protected: parity inside each put

**Choice.** Each put is cut into stripes with their own parity, 8+1 by default. That stores 1.125 bytes for each byte, and was
faster than a mirror.

## The problem

An acknowledged put must survive a node's loss, and flash is too slow to be on the put's path. The
obvious answer is a second copy in another node's memory. At the target size, a step is 31.25 GB on each
256 GB node. With analysis three steps behind and a fourth step filling, a node holds:

| Unprotected | 8+1 parity | 4+1 parity | Mirror |
|---|---|---|---|
| 125 GB | 141 GB | 156 GB | **250 GB** |

So a mirror fails in just the backlog that the service exists to absorb. The open question was what
parity costs in speed.

## The trial

`trials/datapath.cpp` and `trials/datapath.sh` are the data path alone: 9 nodes, CRC32C, every word
generated and verified, and no ledger. GB/s counts each field byte once. Medians of three runs, with the
range, on shared and noisy machines. It keeps up to three steps in flight, where the peers keep two.

| Setting | Unprotected | Mirror | 8+1 parity |
|---|---|---|---|
| One machine, 32 cores, loopback; 32 + 8 ranks, 1 GiB a step | | 11.0 (10.7-12.2) | 13.2 (12.1-13.4) |
| The same, sending with `vmsplice` on both sides | | | 14.5 (14.5-14.7) |
| The same, arena in a memory file (4 KiB pages), `sendfile` + `vmsplice` | | | 14.2 (12.8-14.4) |
| The same, `vmsplice`, 64 KiB fragments instead of 256 KiB | | | 11.2 (8.8-11.2) |
| 9 two-core VMs as nodes, 8 four-core VMs as ranks, 2 ms round trip | 2.01 (1.92-2.04) | 1.52 (1.43-1.55) | 1.99 (1.91-2.10) |
| The same, each node capped at 800 Mbit/s | | 0.45 (0.45-0.47) | 0.64 (0.63-0.64) |

Beside the first row, Valkey with replicas and 16 shards gave 5.6 (5.4-6.5), and ADIOS2 SST 13.1 (12.3-14.1).

- Parity costs about nothing against no protection, and holds 1.125x the bytes where a mirror holds 2x.
- **A wrong guess:** we expected a mirror to be far slower on loopback. It is only 17% slower, since
  memory bandwidth is the limit there. Loopback flatters wasteful designs, so trade-offs have to be
  decided on separate machines too.
- With capped links parity gained 1.4x, against 1.78x on paper. The mirror reached its cap and parity did
  not. The trial did not find the cause.
- Fragments of 64 KiB were 23% slower than those of 256 KiB.
- An arena in a memory file, which outlives its process, costs little.
- Lending pages to the socket gains about 10%, but they stay referenced after the call returns, so they
  must not be reused until the peer has answered.

## Where the stripe goes

These were weighed by reading, not built. Stripes that span several puts would suit small puts better,
but they need parity updates between nodes and later compaction, as in DAOS and Carbink, and a late rank
would hold up its neighbours' acknowledgements. Our data is written once and freed whole, so we code each
put by itself, as EC-Cache does each object. The client computes the parity and sends every fragment
straight to its node. The price is that a tiny put has too few bytes to stripe, and falls back to a mirror.

## What the load does to control messages

`trials/control_rtt.py` timed a small message between two of the nine nodes, on its own connection.

| Round trip, ms | p50 | p99 | max |
|---|---|---|---|
| Idle | 1.4-2.0 | 2-4 | 10 |
| Under load | 1.8-2.7 | 17-34 | 97 |
| Under load, links capped and full | 22-35 | 299-357 | 577 |

Full links are enough to start false elections, even on a separate connection. Hence the bound on bytes
in flight, and a thread and connections of its own for control traffic.
