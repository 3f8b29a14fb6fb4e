# repeat_leaves_closed_stream_open

**Found by** a model, testing the ledger's rules.

**How it showed.** One of 8,192 ranks repeated its put after the stream had closed, and detached. The stream stayed open.

**Cause.** To save memory, a large stream forgot that it had only been reopened. So did a dormant one. A reopener that closed was also never counted as gone.

**Fix.** Up to 64 reopeners are always kept. Past that, and in dormancy, every attached writer is taken for one, which needs no memory. A close counts as leaving.

**Test.** `Writers.ThatOnlyRepeatAPutLeaveALargeStreamClosed` and `ThatReopenedAStreamMayCloseOrDetach`.

**Cost.** None.
