# retire_refused_between_steps

**Found by** a model, checking a record of clients' calls.

**How it showed.** Retiring a group failed while no live or remembered step named it, as just after a rewind.

**Cause.** The name was checked only against those steps.

**Fix.** The stream's own list of groups counts too.

**Test.** The scenario `consumers_may_change_along_a_stream`.

**Cost.** None.
