# read_ahead_ends_early

**Found by** a model, testing the clients.

**How it showed.** A consumer kept four `StartNext` calls under way, and took their results in order. With no fault it got steps out of order, and in one short stream of eight `end_of_stream`
before the last steps.

**Cause.** All the calls asked for the same step, and whichever was answered first had it.

**Fix.** A reader's calls of `Next` take turns, the oldest first. One whose timeout ends before its turn gets `not_yet`.

**Test.** `SharedReader.GivesStepsInTheOrderOfItsCallsAndThenTheEnd`, and `EndsALaterCallByItsOwnTimeoutAndGoesOnPastADroppedOne` for the wait.

**Cost.** A `Next` with a timeout of 0 may wait 250 ms behind another. Nothing is slower, since each round trip gave one step before too.
