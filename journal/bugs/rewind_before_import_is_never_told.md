# rewind_before_import_is_never_told

**Found by** a model, following the manual as a new user.

**How it showed.** A job rewound and then imported. Both succeeded, no consumer was told, and the analysis counted four
steps twice.

**Cause.** The rewind found no groups to tell. The import then noted how far each had read, and nothing compared the
two.

**Fix.** The ledger refuses such an import, in `import_guards.cpp`. Telling the groups late was weighed: one that has
already read the new attempt would discard good results, and the export's own discarded steps would still be put.

**Test.** `test_rewind_before_import_is_never_told`.

**Cost.** A script with those two lines in the wrong order now stops.
