# lazy_reversed_stride_wrong_rows

**Found by** a model, trying other projects' reported bugs.

**How it showed.** With Debian 12's xarray, `to_xarray(lazy=True)["temp"][::-7]` gave rows 85, 78, 71 under the labels 90, 83, 76.

**Cause.** xarray's adapter for backends turns a backward slice round wrongly, and every key went through it.

**Fix.** Backward slices are turned round before the adapter sees them, and the result is turned back. Passing only plain slices around the
adapter, as the note proposed, would have left the fault in a slice beside a list.

**Test.** `test_lazy_reversed_stride_wrong_rows`.

**Cost.** None.
