# dormancy_fails_rewind_that_took_effect

**Found by** a model, following earlier testers' leads.

**How it showed.** A rewind took effect, its answer was lost, and its stream went dormant before the retry. The call failed with `rewound`.

**Cause.** Dormancy drops the tokens by which a repeat is known, so that streams which ended alike share a record.

**Fix.** Without a token, a rewind counts as done if the one that ended its caller's attempt went to the same step. That one came during the call, so the caller has what it asked for.
Keeping the token would have made every rewound stream's record its own, at 800 bytes in place of 128.

**Test.** `Dormancy.LetsARewindWhoseAnswerWasLostSucceedOnce`.

**Cost.** Two callers that race to rewind to one step both succeed, with one attempt, if the stream goes dormant before the loser is answered.
