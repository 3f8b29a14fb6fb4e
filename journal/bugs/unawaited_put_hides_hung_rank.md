# unawaited_put_hides_hung_rank

**Found by** a model, testing the fixes of fill timeouts.

**How it showed.** A rank hung within a step. Readers got only `not_yet`, while another rank had a non-blocking put waiting in a full stream. No release had this.

**Cause.** Any hold-up of a missing rank [stopped all ranks' clocks](full_stream_blames_ranks_in_lockstep.md), although nobody can be waiting for a rank that has merely started a put.

**Fix.** It stops the others' clocks only once its program has waited for that writer, or polled the put.

**Cost.** A program that polls once, and then waits for a hung rank, [still hid it](polled_put_hides_hung_rank.md). A hung rank's [own waiting put](own_waiting_put_hides_hung_rank.md) needed another rule.

**Tests.** `test_unawaited_put_hides_hung_rank`.
