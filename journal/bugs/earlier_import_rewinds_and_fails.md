# earlier_import_rewinds_and_fails

**Found by** a model, testing the operator's tools.

**How it showed.** Release 0.4.0's `import --restore` rewound a salvaged stream on today's nodes, and then failed with
nothing restored. The rewind had ended the news of the loss.

**Cause.** The ledger answered with the loss before it looked at the record, which it cannot read.

**Fix.** It refuses such a record first, and says which program to use.

**Test.** `test_earlier_import_rewinds_and_fails`.

**Cost.** None.
