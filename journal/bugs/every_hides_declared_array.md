# every_hides_declared_array

**Fixed.** **Found by** a model, checking a record of calls.

**How it showed.** A group with `every=2` subscribed to an array that only the odd steps had. Its reader ended with `no_such_array`, and was told that
"no step has had any of the arrays". Nothing is lost. An error may well be of use there, but this one points to a typo, and the manual gives none.

**Cause.** `NoteArrays`, of [the fix for mistyped arrays](mistyped_arrays_subscriber_ends_cleanly.md), counts an array as seen only in a step that the
group takes. The message and the manual speak of all steps.

`history.subscribers` failed once for the same cause. A group subscribed to an array a second before the close, and none of the remaining steps had
it.

**Fix.** The stream keeps a 32-bit hash of each of its first 4,096 arrays' names, charged to the ledger with the declaration that brings them. Exports carry them. A dormant stream drops them, and one from 0.5.0 has none, so both learn from their next steps. A Bloom filter of a fixed 256 bytes was weighed: with 400 arrays it would let about one typo in twelve pass.

**Tests.** `test_every_hides_declared_array` and `test_a_group_that_subscribes_just_before_the_close`.
