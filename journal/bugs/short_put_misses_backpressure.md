# short_put_misses_backpressure

**Open.** Nothing is lost: the put ends on time, and may be repeated. Only its error is wrong.

**How it shows.** A put with a timeout of 1 s finds no room, just after another has queued half a second of bytes on its host's link. In 1 run of 60 it ended as `unavailable`, and not as `backpressure`.
This is what is left of [busy_link_hides_backpressure](busy_link_hides_backpressure.md).

**Cause.** The client left its gateway before the reason came. Why it did is not known. The machine had a load average of over 100, so the gateway may really have answered later than the witness.

**What a fix needs.** A client would keep its old connection until a new one is answered, as nodes do.

**Tests.** `test_short_put_misses_backpressure` in tests/bugs/clients may fail, and seldom does.
