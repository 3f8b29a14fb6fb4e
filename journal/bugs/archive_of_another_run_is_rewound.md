# archive_of_another_run_is_rewound

**Fixed. It lost data:** the removed rows may have been the only copy, and the command exited with 0.

**Found by** a model, reading the code, and then shown on real processes.

**How it shows.** One run has archived steps 0 to 5 into a folder. In another cluster, a second run archives steps 0 to 3 of a stream of the same name into a folder of its own.
Its archive stops, the model restarts from step 2, and the archive is started again with the first run's folder by mistake. It says "Took back steps 2 to 5", and leaves
the first run's steps 0 and 1 followed by the second run's step 2. Nobody gave `--replace`.

**Cause.** `Feed::Continues` took any progress of the group for proof that the stream was the folder's. But the stream's record does not say which run that progress belongs to,
or into which folder the steps went. A new stream of a forgotten name in the folder's own cluster passed by the same code.

**The rule.** Rows are removed unasked only if the stream is proven to be the one that they came from.

**Fix.** The folder's log notes the cluster, the life and the era of the stream that it follows. `Feed::Identify` compares them at each start and at each rewind. The era counts only if a salvage
may have lost the stream's record. If they differ, the log notes all steps so far as unproven, which lasts through later starts. A rewind that would remove one of those stops the archive, unless `--replace`
is given. The rewind is not confirmed then, so the right folder still learns of it.

**The price.** After an import of the folder's own run, a rewind to before the import now needs `--replace`. So does one in a folder's own cluster, after another run's archive was refused there.

| Other option | Trouble |
|---|---|
| Let no rewind in a new cluster take back earlier steps | After an export and an import, discarded rows would stay |
| Demand that the record came by an import | Another run that was itself imported still passes |
| Compare the import's source with the folder's cluster | It says nothing of the stream's life, and clients see it only for a step of the export |
| Compare the group's progress with the log's last step | Two runs of one model have the same numbers |
| Compare fingerprints | The portable record has none of freed steps |
| An identity for each stream, in its portable record | Not built. It would spare the `--replace` after an import. It changes the ledger and exports, and two runs that go on from one export would share it |

**Tests.** `test_archive_of_another_run_is_rewound`, `test_archive_of_forgotten_run_is_not_rewound` and `test_archive_goes_on_after_import` in tests/bugs/archive.
