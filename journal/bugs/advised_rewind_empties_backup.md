# advised_rewind_empties_backup

**Found by** a model, following a lead from [import_passes_unreadable_steps](import_passes_unreadable_steps.md).

**How it showed.** The spill files were purged. `import` exited with 6 and advised a rewind. A regular export after that rewind dropped the steps from the backup, and the next import did nothing, with exit code 0: 4 runs of 4.

**Cause.** A rewind counted as the start of a restore only if the ledger knew of the loss. A failed get starts the nodes' checks, but the step is marked `lost` only when those end.

**Fix.** An import that cannot read the cluster's copy tells the ledger so, with `AwaitRestore`, before it advises the rewind. Waiting for the `lost` mark instead would have needed no new command, but a device that hangs or is unmounted never proves a loss.

**Test.** `test_advised_rewind_empties_backup` in tests/bugs/export.

**Cost.** One more kind of ledger entry. If the device returns and the stream is then rewound on purpose, with no step declared in between, an export asks for another folder until the model goes on.
