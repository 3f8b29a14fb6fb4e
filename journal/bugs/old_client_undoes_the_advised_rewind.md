# old_client_undoes_the_advised_rewind

**Found by** a run of all tests.

**How it showed.** After every disk was lost, a job rewound its stream, and its writer still got `data_lost`. A client from before the loss was still
open on that host.

**Cause.** The old client's first command shows the new ledger that the stream is lost. If that came between the rewind and the first step, the loss
was noted as not yet resumed. The race was old, but idle clients now come back at other moments, and it showed in 23 of 24 runs.

**Fix.** A rewind in this era counts as resuming, as newcomers' steps already did.

**Test.** `test_early_subscriber_misses_rewind_of_lost_stream`, with `discard_on_exit`.

**Cost.** None.
