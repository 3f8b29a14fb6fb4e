# adios_section_garbage

**Found by** a model, testing the connectors. `adios_data_write_ignored` is the same bug.

**How it showed.** A Fortran program put the interior of a haloed array, in the default deferred mode. The reader got freed heap memory for
all 1,200 temperatures, with no error. A C++ program that reused its array after `PerformDataWrite` delivered the second variable's value as
the first's.

**Cause.** The plugin borrowed deferred arrays until `EndStep`, as ADIOS2's contract allows. But SST always copies and BP5 does below 4 MiB,
so programs and ADIOS2's own bindings pass temporaries. ADIOS2 does not pass `PerformDataWrite` on to a plugin.

**Fix.** Deferred puts copy. Copying only below 4 MiB, as BP5 does, would have left the bug for larger sections, which work with SST.
`DeferredPuts=Borrow` gives the old behaviour to programs whose memory surely lasts.

**Test.** `test_adios_section_garbage`, in tests/bugs/adios, reuses the memory of deferred puts and compares with BP5.

**Cost.** A rank holds a copy of its step until `EndStep`, as with SST. With the command of
[the speed table](../older-figures.md#adios2), a step of 128 MiB took 89 ms against 66 borrowed: medians of five alternating runs,
on 32 shared cores at a load of 60 to 75.
