# rank_that_backs_off_is_late

**Found by** a model, testing the fixes of fill timeouts.

**How it showed.** After `backpressure` in one stream, a rank slept for longer than its step in another had left. It was called late.

**Cause.** The client reports such a pause only once the next try begins.

**Open.** Until then the rank looks like one that has dropped its output, and excusing that would [hide a stopped rank](busy_stream_hides_dead_rank.md).

**Test.** `test_rank_that_backs_off_is_late`.
