# Many ranks with a long declaration took a node past its memory

**Found by:** a model, measuring what callers can make a node hold.

**How it showed:** With 900 KB of attributes, 192 readers that waited for one step took three nodes of 64 MiB to 129 MiB. 96 ranks that waited for room
took them to 74.

**Cause:** The limit on calls takes each to be small. But every waiting put kept its copy of the declaration, every reader's reply was made in the same turn,
and any number of long requests could be half received.

**Fix:** A put's call drops its copy as soon as the ledger has one, or has been sent one. A reply gets its declaration only when there is room to send it. A long
request is left with the kernel until there is room for it, and keeps that room until it has been applied. The same cases now peak at 46 and 45 MiB.

A client whose request waits cannot be heard, as its pings are behind it. So the node renews its lease and answers it unasked. One that stops halfway through
a long message is hung up on after 2 s, or a few paused ranks would hold up all the others.

Refusing such calls was rejected: the client would send its megabyte again at each try, and the node would make each reply only to drop it. My first
form still reserved each waiting request's buffer, so each touched fresh pages, and nodes grew by 18 MiB.

**Test:** `test_long_requests_pass_memory`, `test_long_replies_pass_memory` and `test_paused_readers_hold_up_no_long_reply` in
`tests/bugs/room/test_bounded_work.py`; `Intake.*`; `RealChannelTest.*`.

**Cost:** A small node sends about 2 MiB of declarations in each tick of 20 ms.
