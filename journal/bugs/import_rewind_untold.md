# import_rewind_untold

**Found by** a model, testing backup and upgrade.

**How it showed.** After the manual's "import, then rewind", a consumer that had read steps 2 and 3 got them again with no `rewound`.

**Cause.** Nothing carried how far a group had read.

**Fix.** The stream's record does. An export of 0.2.0 has none, so every group counts as having read everything, also one that none of its steps
names. See [the design](../stream-records.md).

**Test.** `test_import_rewind_untold` in tests/bugs/export. `test_a_move_changes_no_answer` compares random histories with and without a move.

**Cost.** A stream keeps its attempt through a move, so scripts must name it there too.
