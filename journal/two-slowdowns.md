# Two slowdowns against 0.3.0

**Problem.** Noise and workloads on one machine may be at most 3% slower than in 0.3.0. But `tiny` had [lost a tenth](hops.md), 128 uncapped ranks seemed to stall [a fifth to a third longer](packing.md), and packing cost 7 to 11% on uncapped links.

**Result.** The first two have causes and fixes. Noise is within the limit, and `tiny` is at its edge. The loss from packing remains, and `bulk` needs measuring again.

Release builds took turns on virtual machines with 32 AMD EPYC cores, whose hosts had other tenants. Every value was checked. [runs.txt](trials/slowdowns/runs.txt) has every run that is not listed here.

## `tiny`: a second reply to each put

The loss was 14% without the barrier, and did not show clearly with it. Comparing the two builds' profiles by thread, those that send replies spent 47% longer in the kernel.
Without a barrier nearly every put waits a few milliseconds at the queue limit, and the gateway [told each one why](bugs/busy_link_hides_backpressure.md).
It now does that after 100 ms, or at once if the put has under 10 s left.

| 16 runs each | Median steps a second | Range |
|---|--:|---|
| 0.3.0 | 251.5 | 230 to 281 |
| Told at once | 225 | 204 to 241 |
| **Told after 100 ms** | 247 | 225 to 267 |
| The same, with no bytes in the open and no early pins | 230.5 | 204 to 264 |

My first guess was the bytes that come with the open, but they gain. What is left is 2% over all runs, and 3 to 5% in the four pairs of 1,000 steps.
The program's own code takes 16% more samples than in 0.3.0, spread over the numbered fields' codec and the commit's checks, among much else. `memmove` takes 78% more. Its callers were not traced.

## 128 ranks of noise: copies before the sample

With seven steps a run in place of three, the loss was 9%: 48 ms against 44. With packing off it was 46, and 45 with ramps.
The codec knows noise by a sample of each block. But by then the fragment had been copied, and each block was still checksummed and copied again. The sample is now taken first, in the caller's memory.

| 28 steps each, on another machine | Median stall, ms | Medians of the four runs |
|---|--:|---|
| 0.3.0, with its ramps | 47.5 | 46, 49, 47, 49 |
| Packing off | 47 | 47, 46, 48, 47 |
| Copied first | 51 | 50, 52, 51, 51 |
| **Sampled first** | 48 | 47, 50, 49, 46 |

A fragment that is not one run of memory is still copied first. Backing off sooner after misses was not tried, since it would pass over fields that lie between noisy ones.

## Fields on uncapped links: not mended

With `land`, 128 ranks stall for 53.5 ms against 0.3.0's 44. Sixteen ranks with real fields took 64 and 58 ms, against 54 and 50 without packing. So the loss is 16 to 22%, which is more than was known.

Ranks and nodes share the cores here, and a rank takes the wait for a core to be a link's queue. [core-waits.patch](alternatives/packing/core-waits.patch) reads the thread's own waits from the scheduler.
The host was very busy, and all times were over twice the usual. This is the quietest of three rounds, in ms.

| Ranks, and link in Gbit/s | 128, uncapped | 128, 25 | 16, uncapped | 16, 12.5 | 16, 50 |
|---|--:|--:|--:|--:|--:|
| Packing off | 111 | | 120, 118 | | |
| **As it is** | 138 | 239 | 136, 141 | 307 | 209 |
| The queue, less 3 mean waits for a core | | | 147, 125 | 325 | 219 |
| Less 10 | 112 | 305 | 119, 130 | 348 | 247 |
| No queue while a thread waits over a quarter as long as it runs | 105 | 320 | 137, 127 | 356 | 229 |
| Ranks take turns, and not even shares | 133 | 277 | | | |
| A backlog does not pack | 140 | | | | |

Discounting the waits can remove the loss, which supports that cause. But each such variant was slower on 12.5 Gbit/s in all three rounds, by 4 to 34%. Capped links are the main job, so none was taken.
On a quiet host, three waits gave 53 and 54 ms for 16 uncapped ranks, but left 128 at 52 against 0.3.0's 47.5.
Not built: telling that a node runs on the same kernel, which would help only containers, and taking the queue from TCP's round trip, which would not see a busy node.

## Other workloads: unsettled

Both fixes against 0.3.0, in steps a second and in the order run. The values were ramps, and packing was left on its default. The wait is that of all cores for their host.

| Build | Wait, s | `tiny`, 600 steps with the barrier | `many` | `bulk` | `lockstep` |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 0.5 | 233 | 28.4 | 9.03 | 82.5 |
| Now | 29 | 162 | 23.4 | 7.99 | 59.3 |
| 0.3.0 | 44 | 149 | 22.3 | 7.91 | 56.2 |
| Now | 52 | 134 | 19.3 | 7.38 | 63.6 |
| 0.3.0 | 15 | 169 | 25.0 | 9.11 | 80.1 |
| Now | 1.6 | 225 | 24.8 | 8.32 | 77.5 |
| 0.3.0 | 33 | 152 | 22.5 | 8.19 | 62.5 |
| Now | 51 | 143 | 21.4 | 7.58 | 58.2 |

The rates follow the wait, so this shows no 3%. But between the two quiet runs, `bulk` is 8% lower, `many` 13% and `lockstep` 6%, and `bulk` is lower in every pair.
Repeat those with noise, with packing on and off: a backlog tries to pack even on loopback, and these ramps gained nothing by it.
`tiny` also ran without the barrier. 0.3.0 gave 301, 204, 217 and 222, and the other build's figures were cut from the output.

## All five workloads again, with noise

This settles the comparison that the noisy host left open. Release builds of f2b4145 and f6740b7a took turns, three times each, on a quiet 32-core AMD EPYC.
The command was `sluice bench bench/workloads/NAME.json`, and every value was verified. These are steps a second, in the order of the runs.

| Workload | 0.3.0, which has only ramps | `--values noise` | Median against 0.3.0's | Ramps, with `SLUICE_PACKING=off` |
|---|---|---|--:|---|
| `bulk` | 8.95, 8.48, 8.44 | 8.68, 8.62, 8.49 | +1.6% | 8.07, 8.92, 8.49 |
| `many` | 25.8, 24.1, 25.3 | 25.6, 26.2, 24.5 | +1.0% | 25.4, 25.4, 25.2 |
| `tiny` | 204, 202, 211 | 202, 182, 211 | -0.8% | 212, 208, 211 |
| `lockstep` | 79.4, 80.0, 82.1 | 79.5, 80.3, 81.5 | +0.4% | 80.5, 79.4, 81.7 |
| `tidewater-one-machine` | 1.79, 1.75, 1.82 | 1.73, 1.78, 1.86 | -0.4% | 1.79, 1.81, 1.78 |

Every median is within 2%. One commit's own runs differ by more than that, and one run of `tiny` was 11% low, so three runs cannot exclude a loss of 3%.
