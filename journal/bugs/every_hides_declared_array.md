# every_hides_declared_array

**Open.** **Found by** a model, checking a record of calls.

**How it showed.** A group with `every=2` subscribed to an array that only the odd steps had. Its reader ended with `no_such_array`, and was told that
"no step has had any of the arrays". Nothing is lost. An error may well be of use there, but this one points to a typo, and the manual gives none.

**Cause.** `NoteArrays`, of [the fix for mistyped arrays](mistyped_arrays_subscriber_ends_cleanly.md), counts an array as seen only in a step that the
group takes. The message and the manual speak of all steps.

`history.subscribers` failed once for the same cause. A group subscribed to an array a second before the close, and none of the remaining steps had
it. That test can do so again, and is unchanged. A fix needs the stream to remember which arrays it has had, and was not built.

**Test.** `test_every_hides_declared_array`, which is expected to fail.
