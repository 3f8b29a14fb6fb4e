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
