# Nodes grew without end while there was no quorum

**Found by:** a model, testing the ledger.

**How it showed:** 128 ranks waited in puts of 1,000 boxes through an outage of a minute. Nodes of 64 MiB grew to 81 MiB, and to 190 when the quorum
returned.

**Cause:** A client leaves a gateway that is out of touch every 250 ms, and sends its command to the next. Each gateway handed every copy to its
proposer, which keeps a command until it is applied.

**Fix:** While a gateway is not current, or its batches are stuck, a client's command waits in its call, and ends with it. Those are the states in
which clients leave. Refusing the call was rejected, since clients would then come back sooner. The proposer is as it was, because keepers and
enrolment wait for its answers.

**Test:** `test_outage_fills_memory` in `tests/bugs/recovery/test_strained_ledger.py`.

**Cost:** After an outage, commands go up to 20 ms later.
