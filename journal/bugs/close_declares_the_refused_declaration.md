# close_declares_the_refused_declaration

**Open.** **Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** A put was refused for a wrong declaration, and its writer closed. A relaunch with the right one got `conflict`, until the stream was rewound to that step.

**Cause.** The close [declares the step](clean_end_after_refused_put.md), which binds it, as it would if the ledger had refused the put.

**Why it stays.** Without that, readers take a failed run for a whole one, which is worse. A step that only a close has declared could yield to another declaration, which needs a new rule in the ledger.

**Test.** `test_close_declares_the_refused_declaration`.
