# restart_rewinds_another_runs_stream

**Found by** a model that tested 0.6.0.

**How it showed.** A restart in a new cluster rewound a stream of the same name that another run had written there.

**Cause.** Only readers asked whether the stream was theirs.

**Fix.** A writer is refused a stream that none of its legs has written, here or before an import. See [the design](../netcdf-notes.md#where-a-leg-starts).

**Test.** [test_restart_rewinds_another_runs_stream.py](../../tests/bugs/netcdf/test_restart_rewinds_another_runs_stream.py).

**Cost.** None.
