# discarded_step_grows_group_for_good

**Found by** a model, testing the fix of groups that grow.

**How it showed.** A step declared too many consumers, and was rewound. The backlog went on waiting for those ranks. No release had this.

**Cause.** Only growth dealt the backlog anew.

**Fix.** So does a later declaration of fewer ranks, down to what the remaining steps declare. The abort or rewind itself does not, since a job of the larger size may be reading.

**Cost.** None.

**Tests.** `test_discarded_step_grows_group_for_good`.
