# newest_freed_step_forgotten

**Found by** a model, checking a record of clients' calls.

**How it showed.** A repeat of a put got `already_freed` just after its step was freed, behind three later ones.

**Cause.** The three remembered steps were those declared last.

**Fix.** They are those freed last.

**Test.** The scenario `the_step_that_was_freed_last_is_remembered`.

**Cost.** None. A ledger that is half full still sheds remembered steps in the order of their declarations.
