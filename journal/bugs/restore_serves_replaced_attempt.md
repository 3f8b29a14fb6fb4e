# restore_serves_replaced_attempt

**Found by** a model, testing the operator's tools.

**How it showed.** A model was rewound after a backup and put better values, and then the hosts rebooted. `import
--restore` put the discarded values back, and exited with 0.

**Cause.** The import looked for a later attempt's step only among the live and the freed, and the salvage had dropped
it.

**Fix.** The [verdicts](../judging-imports.md) ask whether a salvage came after a rewind that was no restore's. If so,
the restore puts the steps before that rewind, names the rest, exits with 6, and wants `--of-attempt` for them.

**Elsewhere.** The same happened if an export had seen the rewind but not the new put, which is the second case of the
test.

**Test.** `test_restore_serves_replaced_attempt`.

**Cost.** An operator who rewound by hand in order to restore, and then had another reboot, must give `--of-attempt`.
