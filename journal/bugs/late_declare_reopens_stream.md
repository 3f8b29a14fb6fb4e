# late_declare_reopens_stream

**Found by** a model, testing the ledger's replication.

**How it showed.** A put timed out on a paused gateway, and its writer closed. The gateway resumed, and reopened the stream with a step that
nobody would fill.

**Cause.** A declaration named neither its writer nor an index.

**Fix.** It carries the last index that its client saw, and does not reopen a stream that was closed since. The refusal is retryable, so a
put that a gateway merged with the late one only tries again.

**Test.** The scenario `a_late_declaration_leaves_a_stream_closed`.

**Cost.** A put that rightly reopens a stream may take one more round trip.
