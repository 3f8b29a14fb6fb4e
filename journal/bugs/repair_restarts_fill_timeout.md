# repair_restarts_fill_timeout

**Found by** a model, checking a record of clients' calls.

**How it showed.** With a fill timeout of 20 s and a node killed at 10 s, `incomplete` came after 35 s.

**Cause.** Every stored fragment counted as bytes from a rank, also one that repair or a scan of flash had stored.

**Fix.** Only the data port notes arrivals.

**Test.** `FillTimeout.ReportsARankThatNeverCame` with a node's death, and
`DataServerTest.OnlyFragmentsFromRanksCountAsArrivalsForTheFillTimeout`.

**Cost.** One more short lock for each fragment that arrives. It was not measured.
