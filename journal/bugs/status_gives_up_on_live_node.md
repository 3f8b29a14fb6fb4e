# status_gives_up_on_live_node

**Found by** a model, testing the operator's commands. Also `status_fails_while_a_node_answers`.

**How it showed.** With three of four nodes paused, `status` exited with 75 in 5 of 8 calls, although one node answered.

**Cause.** An answer without a quorum was thrown away to ask another node, whose silence then became the result. And the first node to ask was
drawn at random with repeats, with a patience that doubled each time.

**Fix.** The last answer is returned if no better one comes. My first try did only that, and still failed 4 of 16 calls: the call was cut
short at its deadline while it waited for a silent node. So another node is asked only while more than 5 s are left. Until its first answer, a client tries no silent address again before it has tried
the others.

That left clusters with four or more silent nodes, since addresses were tried one at a time, for up to 4 s each. After two silent ones, a client that
is connecting or asking for the status now calls 16 listed nodes at once, each second, and goes to whichever answers. These calls ask nothing, so they take
no client's place on a node. I first let only a client that had never been answered do that, and 2 of 16 calls still failed: the one live node had said
that it was busy, and the client had left it for a silent one.

**Tests.** `test_status_gives_up_on_live_node` and `test_status_finds_one_node_among_many_that_are_silent`.

**Cost.** Up to 16 more connections from such a client. Finding the one live node among 1,000 can take a minute of `--wait`.
