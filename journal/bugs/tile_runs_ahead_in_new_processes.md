# tile_runs_ahead_in_new_processes

**Found by** a model that tested 0.6.0.

**How it showed.** A tile that was two files ahead put its record to the step of the file before.

**Cause.** The notes of unfinished steps were dropped even if the running launch had put them.

**Fix.** Such a step stands, and is rewound only if its own tile writes it again. See [the design](../netcdf-notes.md#tiles).

**Test.** [test_tile_runs_ahead_in_new_processes.py](../../tests/bugs/netcdf/test_tile_runs_ahead_in_new_processes.py).

**Cost.** None.
