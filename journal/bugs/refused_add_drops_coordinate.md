# refused_add_drops_coordinate

**Found by** a model, testing 0.6.0.

**How it showed.** After an add of the coordinate `x` was refused, a new draft's Dataset did not bring `x`, and readers got the fill value.

**Cause.** The Python writer counted an array as given before the call, and never took that back.

**Fix.** Each unsealing put and each draft has its own note, which a refusal or the draft's end withdraws.

**Test.** `test_refused_add_drops_coordinate`.

**Cost.** One small object for each unsealing put of a sole writer.
