# After an import, a rank is not told of a skip

This bug is fixed. Its test is in `tests/bugs/export/test_imported_subscribers.py`. Random series of calls found it.

Rank 0 of a group of two with `max_lag=1` releases step 1. Steps 0 and 2 then complete, and step 0 is skipped. The first cluster tells both ranks with step 2. After an export and an import, rank 0 reaches the end with neither step 0 nor word of it.

`Portable` forgets which step each skip was to come with. `AddReleases` then gives all earlier skips to the first step that is partly released, which some ranks never open again. It needs steps that complete, or are opened, out of order.

The export now carries `Lag::told_with`, and no imported step takes from the untold skips. If the step that was to tell of a skip never arrives, the reader hears of it at the end of the stream.
