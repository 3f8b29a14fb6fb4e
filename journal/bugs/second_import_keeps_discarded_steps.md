# second_import_keeps_discarded_steps

**Found by** a model, testing the operator's tools.

**How it showed.** A stream was moved in two rounds, as with rsync. The reader in the new cluster got steps that had
been released, aborted and rewound between the rounds.

**Cause.** An import walked only the steps that the folder still listed.

**Fix.** The ledger refuses a record that has freed or rewound a step which an earlier import brought. It does not apply
those ends, since a folder of another attempt looks the same, and the step here may be the only copy.

**Test.** `test_second_import_keeps_discarded_steps`.

**Cost.** A move in two rounds needs those steps released in the new cluster first, or `--skip-gaps`.
