# rewind_over_unnoticed_purge

**Open.** It is what remains of [advised_rewind_empties_backup](advised_rewind_empties_backup.md).

**Found by** a model, testing the operator's tools.

**How it shows.** The spill files are purged, and the operator rewinds at once, to restore them. A regular export falls before the import. It drops the
steps from the folder's index, so the import does nothing. Their files stay, and can be read as Zarr, until steps of those numbers are saved.

**Cause.** A rewind means either "these steps are unwanted" or "I am about to restore them", and an export tells the two apart by whether anything knew of a
loss. An idle node looks at its flash every 10 s. Before that, the ledger and the folder are the same, byte for byte, as after a rewind that was meant.

**Options.** None of these was built, since each fails on a case that the tests already hold.

| Option | Why not |
|---|---|
| Count every rewind over steps on flash as a restore | After each ordinary rewind, the export at a job's time limit would refuse the stream until the model went on, and so lose its unsaved steps |
| Keep rewound steps in the index until a writer goes on | An import would bring back an attempt that was discarded on purpose |
| Have a rewind read the steps that it discards | A rewind would take as long as reading the backlog, and hang with a hung device |

**Test.** `test_rewind_over_unnoticed_purge` in tests/bugs/export, which is expected to fail.
