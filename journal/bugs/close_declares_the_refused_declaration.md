# close_declares_the_refused_declaration

**Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** A put was refused for a wrong declaration, and its writer closed. A relaunch with the right one got `conflict`, until the stream was rewound to that step.

**Cause.** The close [declares the step](clean_end_after_refused_put.md), which binds it, as it would if the ledger had refused the put.

**Fix.** The close's declaration is marked, and another takes its place while the step has no put and no consumer has let go of it. The step is made anew, with another generation, and readers are told of no rewind. Not to declare it at all would give readers a clean end after a failed run.

**Test.** [test_close_declares_the_refused_declaration.py](../../tests/bugs/puts/test_close_declares_the_refused_declaration.py).

**Cost.** A byte in a request for room, and a field of a step.
