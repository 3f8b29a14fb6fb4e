# The block codec

**Problem.** A put runs at its link's speed, so its stall falls with the ratio. The goals need about 2.35 with land and 1.62 at sea, before the layout's costs. A prototype, which had one
fill value, a 2-D predictor and as many bits for each 16 residuals as the widest, gave 2.29 and 1.68, and trusted its input. [Formats](../docs/formats.md#a-packed-block) describes what replaced it.

All figures are for whole fields in blocks of 64 KiB. Speeds are raw GB/s of one core's CPU time, the best of 15, on an EPYC that was busy with other work: single runs were up to 35% slower. `pack_blocks` measures ours.

## Against the prototype and a library

Each cell has the ratio, and the speeds of packing and unpacking. Ours uses AVX-512 here, and the prototype AVX2. zstd is at level 1, on byte planes of differences. The last five rows were held out until the format was fixed.

| Fields | Ours | Prototype | zstd | Ours at 12 bits |
|---|---|---|---|---|
| MITgcm, with land | 2.53; 2.7, 3.4 | 2.29; 2.1, 1.9 | 2.07; 0.5, 1.8 | 5.58 |
| Its open sea, in tiles of 48 x 64 | 1.95; 2.9, 4.3 | 1.68; 2.6, 2.0 | 1.50; 0.8, 2.1 | 4.78 |
| CCM atmosphere | 1.89; 2.7, 2.9 | 1.79; 3.0, 2.4 | 1.55; 0.9, 1.9 | 4.87 |
| FESOM mesh | 2.09; 2.7, 3.2 | 1.85; 1.6, 1.3 | 1.70; 0.4, 1.0 | |
| MITgcm, float64 | 2.14; 4.4, 5.7 | 2.04; 3.5, 4.5 | 1.88; 0.4, 2.7 | 17.8 |
| POP | 2.29; 3.1, 4.6 | 1.94; 2.3, 1.8 | 1.83; 0.4, 1.1 | 5.00 |
| ICON mesh, 1-D | 1.42; 3.5, 6.0 | 1.37; 4.9, 5.6 | 1.34; 1.2, 1.4 | 2.79 |
| Ocean at 4 degrees, float64 | 2.45; 3.5, 5.3 | 2.02; 3.2, 4.2 | 1.93; 0.4, 1.1 | 12.2 |
| Sea ice, float64 | 3.24; 5.5, 7.9 | 3.11; 4.8, 4.7 | 2.58; 0.7, 1.7 | 12.4 |
| FESOM by level, float64 | 1.89; 4.4, 5.9 | 1.81; 3.9, 5.2 | 1.60; 0.5, 1.2 | 9.39 |

With AVX2, the first two rows run at 2.0 and 2.9. With neither they run at 0.5 and 0.7, which misses the aim of 1.3. ARM uses that code, and was not measured. Noise is refused in 0.3 µs, if it is in cache.

No library does a part as well. zstd is slower and packs less. Highway 1.0.3, which Debian 12 has, lacks the expanding load and the count of leading zeros that the kernels rest on.

## What each part gains by itself

| Ratio | Land | Sea | CCM | Sea at 12 bits |
|---|---|---|---|---|
| All | 2.534 | 1.951 | 1.897 | 4.78 |
| No fixed point across exponents | 2.356 | 1.755 | 1.782 | 3.82 |
| No difference between levels | 2.534 | 1.814 | 1.897 | 4.26 |
| At most one difference between rows | 2.530 | 1.939 | 1.898 | 4.77 |
| At most two along a row | 2.535 | 1.955 | 1.855 | 4.79 |
| Bitmaps not compared with the row before | 2.511 | 1.951 | 1.897 | 4.78 |
| A scale is just the mean width, with no vote. This was kept, for speed | 2.532 | 1.948 | 1.894 | 4.78 |
| 200 samples choose the predictor, not 16 | 2.543 | 1.959 | 1.899 | 4.79 |

Levels help only where two fit in a block, so larger tiles of that sea get 1.81.

These were only sized, in NumPy:

| Option | Gain with land, and at sea | Verdict |
|---|---|---|
| An exponential Golomb code, over the widest of 16 | 5%, 6%; a tenth at 12 bits | Taken |
| An ideal entropy code for the widths, over unary | 0.3%, 0.4% | No |
| Least-squares weights for nine neighbours | 2%, 2%; 5% for CCM | No. Unpacking would be serial along a row |

I had expected fitted weights to be the large gain. Fields of any length cost little once they go to 16 lanes, which one compressing store empties. The lanes are a stack, because only then does
the reader need words in an order that the writer knows.

## Weak cases

- Coordinates in float64 packed 2.8 times, where the prototype gave 42, because their low bits are not predicted. A sample now finds them, and as integers they give 60. zstd gives 212.
- Land whose NaNs all have different payloads gives 1.65, where one fill value gives 3.02. Land that mixes 0 and -0 gives 2.88.

## Checks

A second decoder, in Python, read all 49 golden blocks. It had the same author. Some 10.9 million damaged blocks were unpacked between guard pages, and the 3.6 million that were taken were packed and unpacked again, with no fault.
