# deserted_skip_is_told_late

**Fixed.** **Found by** a model, testing the limits.

**How it showed.** A monitor with `max_lag` died with steps 0 and 1 open, and a put took the room of step 0. After its restart, step 1 listed no skip,
and only a later step did. Release 0.6.0 skipped neither.

**Cause.** Skips were bound to a step only when it was first handed out, and an older step can be skipped after that.

**Fix.** They are also bound when the group opens the step again: at any new open of a worker or a single rank, and for several ranks when one that has had
it returns and none has released it. The finder proposed to bind the skip at once, to the next begun step. But a live reader that has that step
open has read its list already, and its release would count the skip as told. A get that restores its pin binds nothing, for the same reason.

**Test.** `test_deserted_skip_is_told_late`.

**Cost.** None.
