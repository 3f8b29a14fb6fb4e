# The baseline

**Problem.** Tuning needs a fixed build to be measured against.

**Choice.** The first commit at which the whole system ran and verified its values.

The baseline is commit `280226db583a2e628b2a10b7c5bdfcfd77297fc4`: the whole system, verified,
before any tuning on a quiet machine. These are three runs of
`sluice bench bench/workloads/NAME.json --json` on the machine of
[the figures of 0.2.0](figures-of-0.2.0.md), which compare them with a later build. The host was
contended during the third.

| Workload | GB/s written | Median stall, ms | p99 stall, ms | Largest node, MiB | All arenas, MiB | Memory a live byte |
|---|---|---|---|--:|--:|---|
| `bulk` | 6.65, 6.26, 5.43 | 144, 144, 175 | 164, 177, 193 | 593 | 2,349 | 1.15, 1.15, 1.15 |
| `many` | 6.01, 5.62, 3.90 | 41.8, 44.8, 64.9 | 46.4, 48.8, 70.2 | 228 | 586 | 1.32, 1.22, 1.18 |
| `tiny` | 0.145, 0.129, 0.082 | 6.35, 6.95, 11.7 | 10.2, 11.4, 16.8 | 105 | 4 | 2.12, 2.01, 2.10 |
| `ocean` | 4.34, 4.28, 3.04 | 91.1, 89.3, 127 | 118, 121, 167 | 367 | 2,791 | 1.13, 1.13, 1.13 |

Memory columns are peaks. A node's resident size includes its whole arena, which is allocated at start.
Tiny puts are mirrored, hence their 2x.
