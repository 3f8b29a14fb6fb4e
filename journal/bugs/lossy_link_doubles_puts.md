# lossy_link_doubles_puts

**Found by** a model, trying puts on slow links.

**How it showed.** Five puts of 1 MiB shared a link of 2 Mbit/s with a queue of 16 kB. All ended well after 90 s, but they had sent 22.5 MB where the
nodes stored 10.

**Cause.** Not traced. A connection that is silent for some seconds is cut, and its fragments are sent again. On such a link, TCP's own pauses can be
that long.

**Fix.** **Still open.** Nothing was tried since [a moving put stopped timing out](slow_link_times_out_moving_put.md). More patience would delay every
failover.

**Test.** `test_lossy_link_doubles_puts`, which is expected to fail.

**Cost.** None yet.
