# k18_export_hides_int64_array

**Found by** a model, following the known losses.

**How it showed.** xarray saw no array of 64-bit integers that had a hole and held 8765432101234567.

**Cause.** That one number marked the holes of every such array. It is also the number that a program meets if it reads an export unmasked.

**Fix.** The mark is drawn from the step's fingerprint, among 2^52 numbers, and kept in the manifest. So all parts of an export agree on it before
they read anything. The note's fix was to write the array again after a clash. I rejected it, because a stalled part could then overwrite a chunk with
the old mark's bytes.

**Test.** `test_k18_export_hides_int64_array`.

**Cost.** An array of n random numbers below 2^53 still clashes once in 2^53 / n exports. The export then says so, and an import brings it back.
