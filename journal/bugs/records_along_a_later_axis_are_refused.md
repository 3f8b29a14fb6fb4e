# records_along_a_later_axis_are_refused

**Found by** a model, from reports of such files.

**How it showed.** Defining `lon(trajectory, time)` failed, though the manual's list of what is refused did not have it.

**Cause.** The list was incomplete. A step is one record, so it has no place for that axis.

**Fix.** **Open.** The manual names the limit, and the layer is unchanged. To turn each call would take some thirty lines, but the archive and the converted file would then have `lon(time, trajectory)`, which is not the model's file.

**Test.** `test_what_cannot_be_honoured_says_why` has the refusal, and `test_records_along_a_later_axis_are_refused` is expected to fail.

**Cost.** Such files must be left out of the pattern.
