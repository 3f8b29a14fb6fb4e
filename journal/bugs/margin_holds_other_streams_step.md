# margin_holds_other_streams_step

**Found by** a model, running [the search for needless waits](../searching-for-needless-waits.md).

**How it showed.** After a drain, a model of two streams deadlocked although a step of each fitted in stripes of full
width. In seed 1748, a step that packed well lacked the room for its loan, and its own promise held it.

**Cause.** Steps and floors are priced for the loss of a host, and nothing took that margin back. A floor that did not
fit with it was dropped whole, and backlogs took its room. A declared window that had lost its grant counted as not yet
started.

**Fix.** Margins are the last thing that a step in a running stream's floor takes, for its bytes or its loan. Floors are
priced without them where all then fit. Forecasts of small puts stay. I first let any new stream's floor cause that, and
`Window.ThatIsDeclaredOutlastsAnyOtherStreams` failed. Now it does only while a host is down. A stream also counts as
under way from its first put, since seed 4892 drained a node during the first step.

**Test.** `test_margin_holds_other_streams_step`, and seeds 1280, 1748, 2991, 4892 and 11321 in `RoomSearchOfRareSeeds`.

**Cost.** If a further host is lost, steps without a margin may have to take turns.
