# restart_with_listed_grid_spoils_step

**Found by** a model, testing 0.6.0.

**How it showed.** That put was stored beside the earlier put of the field, and the step could never complete.

**Cause.** The client tried another cut only after a refusal, and the ledger cannot see into index lists.

**Fix.** It asks for the rank's puts before it stores anything in a step that is older than the writer. [Fixed parts](../fixed-parts.md).

**Test.** `test_restart_with_listed_grid_spoils_step`.

**Cost.** A round trip in such a step.
