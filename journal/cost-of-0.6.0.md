# What the fixes of 0.6.0 cost

Jobs' names, the fixes of 0.5.0's losses and the client's layers together cost nothing that three runs can show. No fix was timed by itself.

Release 0.5.0 (7952e1ee) and 07b263ba ran in turn on a quiet machine of 32 AMD EPYC cores, with no round to warm up:
`sluice bench bench/workloads/NAME.json --json`. Every run verified.

| Workload | Build | GB/s in each run | Median stall in each, ms | Worst stall in each, ms |
|---|---|---|---|---|
| `bulk` | 0.5.0 | 8.50, 8.94, 9.13 | 106, 93, 92 | 125, 112, 121 |
| | 07b263ba | 8.54, 9.06, 8.72 | 104, 95, 94 | 125, 110, 135 |
| `tiny` | 0.5.0 | 0.171, 0.202, 0.202 | 5.1, 4.3, 4.4 | 10.9, 6.5, 6.7 |
| | 07b263ba | 0.191, 0.206, 0.197 | 4.6, 4.3, 4.5 | 6.7, 6.1, 7.8 |
| `tidewater-one-machine` | 0.5.0 | 2.69, 2.79, 2.81 | 680, 635, 629 | 897, 886, 787 |
| | 07b263ba | 2.68, 2.85, 2.82 | 612, 636, 689 | 889, 721, 735 |

The slow first step of [0.5.0](cost-of-0.5.0.md) is not in these figures, and nothing was done about it.
