# The main job, and the target

## The problem

A staging service can be tuned for many things: one put's latency, peak bandwidth, the size of
dataset it holds. We needed one job to design for and measure against before writing any of it.

## The choice: the step hand-off

P producer ranks each put their slice of a step. Each put is acknowledged once it survives a node's
loss. The step opens, C analysis ranks each get a differently cut part, and it is freed. This repeats
under a fixed memory budget. Three numbers describe it, in this order:

1. **Stall:** in each step, how long the slowest producer is held in its put. Ranks exchange halos, so
   one held rank holds the model. A mean put latency or a total bandwidth hides exactly that.
2. **Capacity:** verified bytes a second through put, get and free, with no compute time.
3. **Memory:** peak resident bytes for each live written byte.

A flat array cut evenly is the only form that every peer can run, so `bulk`, `many` and `tiny` are
that. A real step is 20 to 400 arrays of uneven size with halos, missing land tiles and several reader
groups, so `ocean` is that, and is held to a share of `many`'s rate.

## Why this job is not already done

We read the source or documentation of the systems below. Only Valkey and ADIOS2 were run.

| System | Knows when a step is complete and read | An acknowledged put survives a node | A dead writer |
|---|---|---|---|
| Bufferflow (CLARISSE), the closest in interface | counts calls, so a retry opens or frees early | no | readers hang |
| DataSpaces | waits for the asked box; does not track readers | no | readers hang, or do not wait |
| ADIOS2 SST | yes | no: data stays in the writers | an error |
| SmartRedis | by key; the caller polls and deletes | not established | the poll gives up |
| DAOS, 3FS | no notion of participants or consumers | yes | not modelled |
| Celeborn | commits after all map tasks | with two copies, off by default | not established |

Those that know about writers and readers lose data with a node, and those that survive a node know
nothing of writers and readers. The published rates (SST 30 TB/s on Frontier, DAOS 20 TiB/s on Aurora,
3FS 6.6 TiB/s) come from HPC fabrics, and say nothing about what TCP on one machine should reach. So
we measured peers ourselves.

## The peers, measured

16 cores of a shared 32-core AMD EPYC VM; Valkey 9.1.0, hiredis 1.3.0, ADIOS2 2.12.1, Open MPI 5.0.10.
Medians of three runs. The drivers have since become `bench/peers`. Memory is summed peak resident size
over one step's bytes, with the idle share in brackets.

| Job | Peer | GB/s (range) | Steps/s | Stall ms, median / max | Servers | Producers |
|---|---|---|---|---|---|---|
| bulk | Valkey | 6.30 (6.30-6.55) | 5.86 | 188 / 281 | 3.0 [0.2] | 1.1 [0.1] |
| bulk | Valkey + replica | 3.98 (3.97-4.26) | 3.71 | 307 / 507 | 6.6 [0.3] | 1.1 [0.1] |
| bulk | SST | 10.4 (9.34-11.4) | 9.73 | 104 / 111 | none | 5.2 [1.1] |
| bulk | BP5 files | 8.12 (6.45-8.17) | 7.56 | 125 / 150 | none | 2.1 [1.0] |
| many | Valkey | 5.85 (5.74-7.11) | 21.8 | 68 / 91 | 4.6 [0.6] | 4.1 [2.3] |
| many | Valkey + replica | 3.50 (3.08-4.10) | 13.0 | 134 / 212 | 9.3 [1.3] | 4.2 [2.3] |
| many | SST | 6.08 (6.01-6.35) | 22.7 | 53 / 106 | none | 42 [36] |
| many | BP5 files | 2.24 (2.11-2.40) | 8.34 | 122 / 131 | none | 43 [35] |
| tiny | Valkey | 0.27 (0.26-0.31) | 260 | 5.6 / 9.1 | | |
| tiny | Valkey + replica | 0.21 (0.21-0.28) | 202 | 6.7 / 11.4 | | |
| tiny | SST | 0.17 (0.14-0.18) | 166 | 8.0 / 19.4 | | |
| tiny | BP5 files | 0.013 | 12.1 | 83 / 101 | | |

Loopback byte counts and profiles show that `bulk` is bound by copying: a byte crosses loopback once
with SST, twice with Valkey and three times with a replica. `tiny` is bound by wake-ups for Valkey, and
by polling MPI waits and per-step metadata for SST. Runs of one setting varied by about 50% during
tuning, so comparisons alternate runs on one machine and never quote this table. DataSpaces, Mochi and
Vineyard were not in conda-forge, and were not measured.

### Tuning tried on them

Single runs, unless a median is named.

| Peer | Tried | Result |
|---|---|---|
| Valkey | Chunks of 32 KiB to 4 MiB | 1 MiB kept; 32 KiB halves the unreplicated rate |
| | 2 and 4 I/O threads | No gain, and much slower with replicas |
| | Stock hiredis buffers for large values | `bulk` 4.6 GB/s, 3.5 with replicas; so they are bypassed |
| | 16 shards | `bulk` medians 7.26, and 4.48 with replicas; so the comparison runs 8 and 16 |
| | No huge pages | 5.84 and 3.75 GB/s, at 2.7x and 5.6x memory |
| | GETs in flight, backlog size, Redis 8.8.0 | Within noise |
| SST | As most users run it (Nagle on, pattern not locked) | `tiny` median 21.5 steps/s, against 166 |
| | 2 MiB blocks, sleeping MPI waits, malloc tuning | `bulk` from about 6 to 10.4 GB/s |
| | Speculative preload | Halved `tiny` |
| | `CPCommPattern=Peer` | Aborts in the BP5 deserializer |
| | MPI on shared memory | `tiny` median 254 steps/s; left out, as all traffic is to be TCP |
| BP5 | Default aggregation | `bulk` 1.4 GB/s; `EveryoneWrites` with 32 aggregators kept |

## The target

Valkey with a replica and `WAIT` is the only peer that makes our promise. SST is what most users pick:
it makes one hop to our two, and survives nothing. A bare data path with parity reached 2.6x the first
and 1.1x the second on `bulk` ([parity.md](parity.md)), so these goals leave the ledger next to nothing:

| Job | Steps a second, against Valkey + replica | Against SST |
|---|---|---|
| bulk | 2.5x | 1.0x |
| many | 2.5x | 1.5x |
| tiny | 2x | 2x |

With 1 s of compute a step, the goal for the p99 stall is 0.4x Valkey + replica's for a blocking put,
and 0.25x SST's for a non-blocking one.

The size to design for is Tidewater's: 4,096 + 512 ranks, 64 nodes of 256 GB and 2 TB a step, which is
488 MB a producer and 31.25 GB a node. The headroom is 131,072 ranks and 1,000 nodes. Workloads scale
the bytes down and keep the counts, because the counts are what the control path feels.
