# put_that_fits_called_too_large

**Fixed.** Nothing was lost. **Found by** the simulator, in seed 11585 of a run with thresholds that only tests have.

**How it showed.** In a nearly full cluster, an undeclared small put got `too_large`, and the advice to declare `puts_per_rank`. Without that refusal it succeeded 13 ms later.

**Cause.** The ledger refused a put if no stripe of it fitted beside each node's slack, and no other step could be released. That [ended a wait without end](../windows.md#nodes-that-fill-unevenly), but the nodes do take fragments into their slack.

**The missing rule.** An estimate gives no final verdict where the nodes can be asked. A put now says whether they have refused it yet, and until they have, it may try. One that would have to wait for room is judged at once as before, since it would never reach them.

**What stays.** A put is still refused at once if its step and the later ones together pass the room of the whole cluster. That is the manual's case of a late rank with undeclared small puts, which seed 11412 was reported to be.
Neither seed was replayed, since seeds play differently at each commit.

**Tests.** `Promise.APutIsTooLargeForUnevenNodesOnlyOnceTheyHaveRefusedIt`. `test_small_puts_that_fill_all_nodes_but_one_are_told_what_to_declare` shows that the wait still ends.
