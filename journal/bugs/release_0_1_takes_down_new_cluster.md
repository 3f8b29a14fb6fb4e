# release_0_1_takes_down_new_cluster

**Found by** a model, following up other testers' suspicions.

**How it showed.** The `sluice down` of 0.1.0 deleted a newer cluster with its unreleased steps.

**Cause.** It could not parse the nodes' records, and took them for none.

**Fix.** It can now parse them, and finds nodes of another machine, as in `release_0_2_deletes_new_spill_files`. That alone would let its `node --dir`
replace the run in a shared folder. So there the lock moves to `process.lock`, and `node.lock` is a folder, which no earlier release can lock.

**Test.** `test_release_0_1_takes_down_new_cluster`.

**Cost.** That `down` still exits with 0, and says that nodes remain on "a later release of Sluice".
