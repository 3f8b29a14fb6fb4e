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
