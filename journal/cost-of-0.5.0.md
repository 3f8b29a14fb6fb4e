# What the fixes of 0.5.0 cost

Release 0.4.0 (012d7dd5) and e103ec45 ran in turn on a quiet machine of 32 AMD EPYC cores, after one round to warm up:
`sluice bench bench/workloads/NAME.json --json`. Every run verified.

| Workload | Build | GB/s in each run | Median |
|---|---|---|---|
| `bulk` | 0.4.0 | 8.90, 8.49, 8.83, 8.91, 8.68 | 8.83 |
| | Fixed | 8.73, 8.85, 9.02, 8.88, 8.48 | 8.85 |
| `tiny` | 0.4.0 | 0.179, 0.192, 0.180, 0.194, 0.187 | 0.187 |
| | Fixed | 0.172, 0.178, 0.174, 0.191, 0.178 | 0.178 |
| `tidewater-one-machine` | 0.4.0 | 3.02, 3.20, 3.20, 3.20, 2.99 | 3.20 |
| | Fixed | 2.88, 3.01, 3.04, 3.10, 2.95 | 3.01 |

The last two were slower in all five pairs, by 5 and 6% at the median. Tidewater's median stall rose from 551 to 567 ms,
and its worst from 613 to 721. The fixed build always ran second, and nothing here says which fix costs that.

## After the rules for room, readers and sites

The same method, at 8ff37be1, with five runs of each. Each pair of figures is 0.4.0's, and then that commit's.

| Workload | Median GB/s | Slowest run, GB/s | Median stall, ms | Worst stall, ms |
|---|---|---|---|---|
| `bulk` | 9.76, 9.99 | 8.76, 9.53 | 90, 84 | 126, 107 |
| `tiny` | 0.209, 0.206 | 0.207, 0.199 | 4.1, 4.1 | 9.9, 11.3 |
| `tidewater-one-machine` | 3.69, 3.72 | 3.59, 3.61 | 470, 474 | 647, 579 |

Each difference in rate is smaller than the spread of 0.4.0's own runs, though `tiny` was slower in four pairs of five.
The earlier loss of 5 to 6% did not recur. 0.4.0 itself ran 11 to 15% faster than before, so the two measurements'
rates cannot be compared.
