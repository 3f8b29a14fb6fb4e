# k08_killed_script_never_told

**Found by** a model, testing the known issues.

**How it showed.** A consumer's script was killed between exit code 5 and its trim, or left a waiting `sluice next` behind. Its restart was
never told of the rewind, and kept discarded results.

**Cause.** The command confirmed the news as it exited.

**Fix.** The command only records in the ledger what it showed. `sluice confirm` confirms that and no more, so a repeat, or a second rewind
in between, swallows nothing.

**Test.** `Steps.NextPrintsTheFirstStepThatARewindDiscardedToEachRankUntilItConfirms`,
`Steps.ConfirmCoversOnlyTheRewindThatTheScriptWasToldOf` and `News.IsNotConfirmedByALateCommandThatWasSentBeforeItWasShown`.

**Cost.** Consumers' scripts must run `confirm`. The ledger keeps a note for each consumer until it has.
