# trust_filters_deletes_saved_steps

**Found by** a model, testing [the fix that saves those steps](mistyped_every_frees_first_steps.md).

**How it showed.** An archive whose `--every` had matched nothing was run again with `--trust-filters`. It deleted the saved steps, and failed as before. No release had this.

**Cause.** That option was taken for a match.

**Fix.** Only a multiple that has come deletes them. A second report, that another job's steps of the same numbers overwrite them, was wrong: they move to `.rewound`, which the manual now says.

**Cost.** None.

**Tests.** `tests/bugs/archive/test_saved_first_steps_are_deleted.py`.
