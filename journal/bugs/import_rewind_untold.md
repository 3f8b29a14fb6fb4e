# import_rewind_untold

**Found by** a model, testing backup and upgrade.

**How it showed.** After the manual's "import, then rewind", a consumer that had read steps 2 and 3 got them again with no `rewound`.

**Cause.** Nothing carried how far a group had read.

**Fix.** The stream's record does. An export of 0.2.0 has none, so the groups of its steps count as having read everything. A group that none of its
steps names is still not told. See [the design](../stream-records.md).

**Test.** `test_import_rewind_untold` in tests/bugs/export. `test_a_move_changes_no_answer` compares random histories with and without a move.

**Cost.** A stream keeps its attempt through a move, so scripts must name it there too.
