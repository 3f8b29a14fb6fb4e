# each_stub_loads_its_whole_stream

**Found by** a model that tested 0.6.0.

**How it showed.** Each open stub took memory and time for all records of its stream: 1.1 GiB for 100 stubs of 20,000.

**Cause.** Each had its own notes, and loaded the archive's log twice.

**Fix.** A process shares both among its stubs. Those 100 now take 88 MB and 0.5 s. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_each_stub_loads_its_whole_stream.py](../../tests/bugs/netcdf/test_each_stub_loads_its_whole_stream.py).

**Cost.** The first stub that a process opens still reads all notes: 0.12 s for 20,000.
