# What the fixes of 0.7.0 cost

## The first fixes

Release 0.6.0 and commit 35cf10bf took turns on a quiet machine of 32 cores, four times each. Ranges are in brackets. That is before [the work on crowded hosts](stall-at-full-size.md).

| | 0.6.0 | 35cf10bf |
|---|---|---|
| `bulk`, GB/s | 8.32 (8.20 to 8.46) | 8.34 (8.27 to 8.54) |
| Its median stall; its worst, ms | 103.2; 133 | 98.2; 137 |
| `tiny`, GB/s | 0.193 (0.184 to 0.208) | 0.183 (0.180 to 0.195) |
| Its stalls | 4.46; 7.7 | 4.67; 9.2 |
| `lockstep`, GB/s | 2.28 | 2.27 |
| Its stalls | 8.03; 13.2 | 8.06; 15.6 |

`tiny` may be 5% slower, but the ranges overlap.

## After the work on crowded hosts

Release 0.6.0 and commit bdd7f722 took turns on another such machine, four times each, with 0.6.0 first. Every value was verified.

| GB/s | 0.6.0 | bdd7f722 | Ratio | That of the median stalls |
|---|---|---|--:|--:|
| `bulk` | 10.05 (9.46 to 10.23) | 9.57 (9.40 to 9.71) | **0.95** | **1.09** |
| `many` | 7.30 (7.13 to 7.50) | 7.06 (7.03 to 7.15) | **0.97** | 1.02 |
| `tiny` | 0.219 (0.216 to 0.221) | 0.225 (0.221 to 0.227) | 1.03 | 0.95 |
| `lockstep` | 2.66 (2.62 to 2.67) | 2.67 (2.64 to 2.69) | 1.01 | 1.00 |
| `ocean` | 4.67 (4.57 to 4.84) | 4.66 (4.48 to 4.79) | 1.00 | 1.02 |
| `mesh` | 2.74 (2.72 to 2.79) | 2.70 (2.67 to 2.73) | 0.99 | 0.99 |
| `tidewater-one-machine` | 3.59 (3.26 to 3.67) | 3.55 (3.23 to 3.66) | 0.99 | 0.99 |

**`bulk` and `many` lose more than the 3% that was allowed.** Their ranges overlap, but the new build was slower in all four pairs. That is not traced. Both mostly run for under 2 s, so a longer run should come first.
