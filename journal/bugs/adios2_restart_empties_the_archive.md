# adios2_restart_empties_the_archive

**Fixed. It lost data.** It was also reported as `adios2_next_run_wipes_archive`.

**Found by** a model, testing the archive.

**How it shows.** A model was launched again on one cluster without `FirstStep`. The archive deleted the whole first launch, and exited with 0.

**Cause.** The plugin rewinds a used stream to step 0 once every step has been read. The archive could not tell that from a rewind that someone had asked for.

**Fix.** The ledger notes a rewind that must spare unread steps as implied. That needs no new message, so it also holds for the plugin of 0.4.0. The archive
takes such a rewind for the start of another run, whose steps replace rows only with `--replace`. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** A model that is meant to overwrite its archive needs `--replace`, or another folder.

**Tests.** `tests/bugs/archive/test_adios2_restart_empties_the_archive.py` and `tests/bugs/archive/test_adios2_next_run_wipes_archive.py`.
