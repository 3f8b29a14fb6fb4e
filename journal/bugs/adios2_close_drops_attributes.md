# adios2_close_drops_attributes

**Found by** a model, testing the clients.

**How it showed.** A stream that was closed with attributes and no step gave its readers nothing, if its IO had variables. BP5 gives one step.

**Cause.** That step would take the number of a first output that is appended later.

**Fix.** The stream's record keeps the attributes, and a reader makes a step of them. [Two other fixes](../when-an-adios2-stream-ends.md) were built
and undone, since each could lose an output.

**Test.** `test_adios2_close_drops_attributes`, the three after it in its file, and `Mark.APartingNoteStandsUntilAStepOrARewind`. The tests named
`adios2_stand_in_` show what the second fix broke.

**Cost.** Such a `Close` makes one call to the ledger. A reader that takes its variables for granted now fails on that step, as with BP5. Each run of
a reader gets the step, and readers without ADIOS2 do not. Attributes that the ledger cannot keep give an exception.
