# slow_put_restarts_among_suspects

**Found by** a model, running `PoorLinksTest.ASlowPutIsNotFencedByANodeThatFillsUpDuringIt` on 1,200 seeds, of which 3 failed.

**How it showed.** On a link of 32 KiB/s, a put threw its fragments away after 12 to 25 s, and missed its timeout.

**Cause.** [The earlier fix](slow_put_restarts_for_starved_link.md) asked a silent node again only for a fragment that this node had just failed. A new fragment, or one that a full node had refused,
found only suspects and began the put again.

**Fix.** In a try that has lasted over 4 s, any fragment with nowhere else to go is sent once to a suspect outside its stripe's domains. None of the 1,200 seeds fails now.

A harsher trial also cut the link for 1.5 s. It lost time in 40 of 1,200 seeds before, and in 18 after. Of five that were read, three began again in their first 4 s, and in two a fragment met silence twice. Those only cost time, and are left.

**Test.** That test, in `Starved/PoorLinksTest`. Its seeds show the bug only as long as the timing of messages stays as it is.

**Cost.** If the suspects are really gone, such a put begins again up to 4 s later.
