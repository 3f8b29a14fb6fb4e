# archive_of_another_run_is_rewound

**Open. It loses data:** the removed rows may be the only copy, and the command exits with 0.

**Found by** a model, reading the code, and then shown on real processes.

**How it shows.** One run has archived steps 0 to 5 into a folder. In another cluster, a second run archives steps 0 to 3 of a stream of the same name into a folder of its own.
Its archive stops, the model restarts from step 2, and the archive is started again with the first run's folder by mistake. It says "Took back steps 2 to 5", and leaves
the first run's steps 0 and 1 followed by the second run's step 2. Nobody gave `--replace`.

**Cause.** `Feed::Continues` decides whether the stream is the one whose steps the folder has. In a cluster that the folder has not followed, it takes any progress of the group
for progress that an import has brought. But the stream's record does not say which run that progress belongs to, or into which folder the steps went.
By the same code, a new stream of a forgotten name in the folder's own cluster passes too. That was not run.

**Options.** None was built.

| Option | Trouble |
|---|---|
| Let no rewind in a new cluster take back earlier steps | After an export and an import, discarded rows would stay, against the manual's promise |
| Demand that the record came by an import | It closes the tested case, but another run that was itself imported still passes |
| Compare the group's progress with the log's last step | Two runs of one model have the same numbers |
| Compare fingerprints | The portable record has none of freed steps |
| **An identity for each stream, in its portable record and in the folder's log** | The one to build. It changes the ledger, exports and imports, and needs a rule for older records and for a salvage that has lost the record |

**Test.** `test_archive_of_another_run_is_rewound` in tests/bugs/archive, which is expected to fail.
