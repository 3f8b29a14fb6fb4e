# slow_link_times_out_moving_put

**Found by** a model, testing puts on slow links.

**How it showed.** A put of 2 MiB over 400 kbit/s failed after a minute and eight tries, and called all nodes silent. It
had sent 3.2 MB, nearly all that it needs.

**Cause.** There were three. The kernel takes a whole fragment at once, so the client saw no life while that left, cut
the connection, and sent it again. Only a whole fragment renewed the default timeout. And with both mended, the nodes
fenced a put over 100 kbit/s as abandoned, since no fragment ended within 2 s of their question. It began again after
six minutes.

**Fix.** A backlog that the node's machine acknowledges is a sign of life. That, and each part of an answer, renews the
timeout. A node that is in the middle of a fragment says that the put is still arriving.

**Test.** `test_slow_link_times_out_moving_put`, `Flow.AGetMovesBeforeAnyFragmentIsWhole` and
`APutWhoseFragmentsTakeMinutesIsNotTakenForAbandoned`. The first was wrong at first: its shaper dropped every full packet, so nothing
moved at all. So was the last: its simulated link delivered 96 KiB at once, after 12 s or more of silence.

**Cost.** One system call every 20 ms for each connection that has fragments on their way.
