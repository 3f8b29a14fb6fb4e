# What the fixes of 0.3.0 cost

`sluice bench bench/workloads/NAME.json`, at efe14e7 (0.2.0) and c993572 alternately, three times each, on a virtual machine with 32 AMD EPYC
cores that ran nothing else. Every run is listed, in order, and every value was verified.

| Workload | GB/s written, 0.2.0 | With the fixes | Median stall in ms, 0.2.0 | With the fixes |
|---|---|---|---|---|
| `tidewater-one-machine` | 3.33, 3.52, 3.54 | 3.24, 3.65, 3.69 | 547, 516, 464 | 569, 479, 491 |
| `bulk` | 8.52, 8.62, 8.92 | 8.12, 8.93, 8.70 | 101, 98, 100 | 108, 97, 100 |
| `tiny` | 0.211, 0.205, 0.207 | 0.187, 0.213, 0.203 | 4.1, 4.2, 4.1 | 4.7, 4.0, 4.2 |
| `lockstep` | 2.54, 2.49, 2.57 | 2.39, 2.67, 2.57 | 7.8, 7.8, 7.8 | 8.3, 7.4, 7.7 |
| `late-producer` | 0.784, 0.752, 0.792 | 0.678, 0.687, 0.683 | 39, 36, 37 | 36, 37, 36 |
| `fill-to-refusal` | 1.96, 1.94, 1.97 | 1.95, 1.97, 1.97 | 15, 16, 15 | 17, 15, 15 |

Only `late-producer` is clearly lower, by 13%, and it is not slower. Its figure counts only completed steps, and its readers give up every step that a
killed rank misses. In one more run of each, on a loaded machine, 0.2.0 completed 26 of the 40 steps in 14.4 s, and the fixes 22 in 14.0 s. With 80 steps,
16 and 19 were given up. So the other ranks get three or four steps further before the rank returns, probably because readers now hear of it half a second
sooner. My first guess, that unfinished steps no longer leave memory, would have made it fewer.
The first run with the fixes was the worst in most rows, and its cores waited 16 s for their host, against 3 to 6 in the other runs.

`fill-to-refusal` held 2.9 GiB in all six runs, so with one stream the share of memory that holds data is as it was. With several, a backlog is
[shorter by up to a host's memory](promised-room.md). A node's process is about 1 MiB larger.

## After the fixes of rank B

The same method, at efe14e7 and e4d7c29. This machine was noisier: its cores waited 81 to 242 s for their host in each run of 44 to 55 s, and less as
the runs went on. So compare within this table only, and expect no difference under about 15% to show.

| Workload | GB/s written, 0.2.0 | With the fixes | Median stall in ms, 0.2.0 | With the fixes |
|---|---|---|---|---|
| `tidewater-one-machine` | 2.99, 3.01, 3.11 | 2.92, 3.18, 3.12 | 618, 540, 584 | 655, 584, 561 |
| `bulk` | 6.51, 7.00, 7.84 | 7.10, 8.41, 7.66 | 146, 126, 108 | 124, 103, 118 |
| `tiny` | 0.089, 0.125, 0.138 | 0.112, 0.126, 0.124 | 10.0, 7.1, 6.4 | 7.9, 7.0, 7.1 |
| `lockstep` | 1.21, 1.59, 1.84 | 1.46, 1.79, 1.54 | 16.9, 12.4, 10.9 | 13.8, 11.2, 13.2 |
| `late-producer` | 0.747, 0.781, 0.684 | 0.680, 0.690, 0.675 | 48, 45, 41 | 42, 43, 44 |
| `fill-to-refusal` | 1.73, 1.81, 1.82 | 1.82, 1.85, 1.85 | 24, 22, 20 | 20, 20, 19 |

`late-producer` is as above, and nothing else is lower than the noise allows. The share of memory that holds data was not measured again.

## After the fixes of rank C

The same method, at efe14e7 and f448fbe. The cores waited 1.4, 0.6 and 4.5 s for their host in the runs of 0.2.0, and 0.4, 8.4 and 22 s in the others.

| Workload | GB/s written, 0.2.0 | With the fixes | Median stall in ms, 0.2.0 | With the fixes |
|---|---|---|---|---|
| `tidewater-one-machine` | 3.87, 4.12, 3.99 | 4.05, 3.80, 3.48 | 483, 428, 439 | 442, 467, 534 |
| `bulk` | 9.36, 9.51, 9.07 | 9.14, 9.38, 9.13 | 94, 90, 101 | 105, 91, 101 |
| `tiny` | 0.223, 0.256, 0.221 | 0.232, 0.198, 0.185 | 3.8, 3.3, 3.8 | 3.6, 4.3, 4.7 |
| `lockstep` | 2.67, 2.82, 2.73 | 2.84, 2.44, 2.43 | 7.5, 7.2, 7.3 | 7.2, 8.3, 8.1 |
| `late-producer` | 0.761, 0.761, 0.761 | 0.697, 0.690, 0.689 | 38, 36, 39 | 34, 36, 35 |
| `fill-to-refusal` | 2.00, 2.00, 1.98 | 1.97, 1.96, 1.99 | 15, 14, 15 | 15, 15, 16 |

The medians of `tiny` and `lockstep` are 11% lower, and that of `tidewater-one-machine` 5%. The two slow runs are those that waited for their host, and
the quiet one is level with 0.2.0. So I take it for noise, but three runs do not show that.

## After the last fix

The same method, at efe14e7 and d29dff0, after one untimed run of each. The cores waited 1.6, 3.5 and 2.7 s for their host in the runs of 0.2.0, and 2.9, 2.0 and 6.7 s in the others.

| Workload | GB/s written, 0.2.0 | With the fixes | Median stall in ms, 0.2.0 | With the fixes |
|---|---|---|---|---|
| `tidewater-one-machine` | 3.77, 3.74, 3.84 | 3.73, 3.78, 3.48 | 446, 504, 496 | 490, 491, 509 |
| `bulk` | 8.89, 9.41, 9.20 | 9.91, 9.25, 9.66 | 98, 95, 98 | 91, 92, 93 |
| `tiny` | 0.224, 0.207, 0.222 | 0.206, 0.193, 0.199 | 3.8, 4.1, 3.8 | 4.2, 4.4, 4.3 |
| `lockstep` | 2.63, 2.59, 2.59 | 2.56, 2.62, 2.54 | 7.6, 7.6, 7.5 | 7.6, 7.7, 7.8 |
| `late-producer` | 0.738, 0.713, 0.762 | 0.693, 0.701, 0.690 | 37, 35, 38 | 35, 33, 34 |
| `fill-to-refusal` | 1.99, 1.99, 1.95 | 1.96, 1.99, 1.97 | 14, 14, 16 | 15, 14, 15 |

`tiny` is 10% lower, in every run and on a quiet machine, so it was not noise after all. I did not find which fix costs that. The main job's median is 1% lower, and its worst run 8%.

`fill-to-refusal` held 3,087,007,744 bytes in every run of both, which is 64% of nine nodes of 512 MiB. A node's process is 2 MiB larger.
