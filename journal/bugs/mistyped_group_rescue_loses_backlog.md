# mistyped_group_rescue_loses_backlog

**Found by** a model, following the manual.

**How it showed.** The right name of a group with `every=6` subscribed with `from_oldest`, and got none of the steps that the mistyped name held. Unsubscribing that name then freed them.

**Cause.** Any freed step counted as a gap, even one that the group would not have taken.

**Fix.** Only a freed step that `every` takes is a gap. That cannot be done for `arrays`, since a freed step's arrays are forgotten, so the manual says to read such a backlog under the wrong name.

**Cost.** None.

**Tests.** `test_mistyped_group_rescue_loses_backlog`.
