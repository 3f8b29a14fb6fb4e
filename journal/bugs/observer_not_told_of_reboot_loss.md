# observer_not_told_of_reboot_loss

**Found by** a model, checking a record of clients' calls.

**How it showed.** A reboot took a step that only observers read. `Latest` said for ever that a new step was "not declared yet".

**Cause.** The search for an observer's newest step never looked at the stream's loss.

**Fix.** With no step to open, it answers `data_lost` until the stream is rewound. That serves `Next` as well. Kept steps still open.

**Test.** `FoundingsTest.AnObserverIsToldOfALossUntilTheStreamIsRewound`.

**Cost.** An observer that waits through a salvage gets an error, and must call again after the rewind.
