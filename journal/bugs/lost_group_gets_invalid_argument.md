# lost_group_gets_invalid_argument

**Found by** a model, testing release 0.4.0.

**How it showed.** A consumer whose only step was lost in a reboot got `invalid_argument` at the end of its stream.

**Cause.** The ledger had lost the step that named the group, and took the name for a mistake.

**Fix.** No group counts as unknown in a stream that is in doubt, until another step is declared. To excuse names for good would give a mistyped one a
clean end. To have such puts wait for the disks would stop a model on full ones.

**Test.** `test_lost_group_gets_invalid_argument`.

**Cost.** None.
