# export_forgets_lost_groups

**Found by** a model, reading what an export carries.

**How it showed.** A group read a step, every node was wiped, and the stream was rewound and moved by export and import before any step named the group again. In the new cluster the group was given the new attempt with no `rewound`. The old cluster would have told it.

**Cause.** The mark that a stream may have had groups that it no longer knows, `groups_lost_in`, was not in the portable record.

**Fix.** The record carries it. It is kept out of `CopyPortable`, because a salvage copies records too, and must keep its own mark.

**Test.** `test_export_forgets_lost_groups` in tests/bugs/export, with the rewind before the move and after it. Both failed without the fix.

**Cost.** A few bytes in such a record.
