# reset_restarts_readers_wait

**Found by** a model, checking a record of clients' calls.

**How it showed.** A reader that called again after `incomplete` waited a whole fill timeout anew each time its connection was reset.

**Cause.** The gateway counted from the arrival of the request.

**Fix.** The request says how long its call has waited.

**Test.** `Ranks.AreReportedAgainThoughTheReaderChangesItsGateway`.

**Cost.** None.
