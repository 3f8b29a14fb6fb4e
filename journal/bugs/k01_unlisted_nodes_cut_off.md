# k01_unlisted_nodes_cut_off

**Found by** a model, testing the known ways to lose data.

**How it showed.** The three listed nodes lost their disks while four others were paused. They founded a second cluster, whose consumer got
steps 3 and 4 and a clean end. All seven processes ran on, and none logged the split.

**Cause.** Nothing acted on meeting a node of another founding.

**Fix.** The founding cannot be prevented, since the others are silent. But it has a note of the first, or else [meets it later](../foundings.md),
and either way its readers are told. `status` and the logs name the other founding's nodes.

**Test.** `FoundingsTest.TwoFoundingsThatMeetKeepApartAndPutTheirStreamsInDoubt`.

**Cost.** An operator has to choose between the two.
