# float16, bfloat16, bool and tensors

**Problem.** Training code holds bfloat16 tensors, and models hold masks. Both had to be viewed as integers, so readers, exports and archives saw wrong numbers.
A PyTorch tensor has no buffer, so a get into one was refused.

**Choice.** Three more element types. A 16-bit float may always be read wider. Tensors are viewed through DLPack, by Sluice's own reader of its capsule.

## What bfloat16 is in NumPy

| Option | Verdict |
|---|---|
| Depend on ml_dtypes (on paper) | Debian 12 lacks it, and a reader without it could not even list such a step |
| ml_dtypes if it is there, and raw bits otherwise (on paper) | A program's values would depend on what is installed |
| **Read it as float32** | Exact, and xarray, dask and the masks need no change. Fortran and ADIOS2 use the same rule, and Zarr stores the same. It takes twice the memory, unless `out` is a bfloat16 tensor |

## Packing

The first version packed the 16 bits as integers, on the guess that so few bits leave little to predict. These are the ratios on real float32 fields that were rounded to each type:

| Field | float16 as uint16 | in signed order | shifted into a float32's top | **as the same float32** | bfloat16 as uint16 | **as the same float32** |
|---|---|---|---|---|---|---|
| Gulf, temperature | 6.07 | 6.07 | 6.07 | 6.09 | 10.26 | 10.26 |
| Gulf, u | 2.11 | 2.17 | 2.17 | 2.67 | 2.70 | 3.24 |
| Gulf, w | 1.85 | 2.14 | 2.14 | 2.09 | 2.11 | 2.74 |
| POP, u | 1.91 | 1.92 | 1.92 | 2.49 | 2.90 | 3.15 |
| CCM, u | 1.82 | 1.84 | 1.85 | 2.10 | 2.66 | 2.88 |
| FESOM, temperature | 2.23 | 2.24 | 2.25 | 2.41 | 3.03 | 3.25 |

Velocities cross many exponents, and the codec aligns floats to one exponent before it predicts. So both types are widened as they are loaded, which gains up to 30% and needs no new kernel.
Widening float16 ran at 2.7 GB/s of float32 with branches, since GCC does not vectorise a product that might trap. Written with masks it runs at 8.5, and bfloat16 at 30 to 60.
Narrowing float32 to either runs at 2 to 3 GB/s. Those are by CPU time on one core of a busy machine, in cache.

## Marks

From float64 to float32, a value that would become a mark is moved beside it. That rule would do harm here. A fill value of -9999 is -10000 in float16, the declaration keeps only that,
and the model's -9999 would be moved to -9992 and pass for data. So whatever rounds to a mark is the mark.

The first test through xarray left such marks unmasked, since it compared -10000 with the attribute's -9999. With NumPy 1.24 that happened only for bfloat16, and with 2.4 for float16 too.
Datasets, exports and archives now show `_FillValue` and `missing_value` as the array holds them.
That goes for float32 too: under NumPy 2, xarray left its `1e20` unmasked if the attribute was a float64.

## DLPack

`numpy.from_dlpack` refuses bfloat16, and in NumPy 1.24 gives a read-only array. Debian's `dlpack.h` is version 0.6, from before bool and the flag for read-only memory.
So Python reads the two structures with ctypes. It never takes the capsule over, but keeps it as the array's base, and so calls no deleter itself.

The capsule was taken to keep the memory, but PyTorch's keeps only the tensor. After `t.data = other`, `set_` or `resize_`, a put that was waiting for room sent freed memory, and readers got another tensor's values.
So the array's base also holds a NumPy view of the storage. A detached alias would cover the first two, but not a resize.

PyTorch can keep a negation pending, as in `z.conj().imag`, and DLPack has no field for that. `numpy.from_dlpack` gave 1 for such a -1, so Sluice refuses the tensor.

The tests ran with PyTorch 2.13, ml_dtypes 0.5.4, NumPy 2.4 and Zarr 3.1. CI has none of the first three, and covers the unversioned capsule through NumPy 1.24's own.
