# status_gives_up_on_live_node

**Found by** a model, testing the operator's commands. Also `status_fails_while_a_node_answers`.

**How it showed.** With three of four nodes paused, `status` exited with 75 in 5 of 8 calls, although one node answered.

**Cause.** An answer without a quorum was thrown away to ask another node, whose silence then became the result. And the first node to ask was
drawn at random with repeats, with a patience that doubled each time.

**Fix.** The last answer is returned if no better one comes. My first try did only that, and still failed 4 of 16 calls: the call was cut
short at its deadline while it waited for a silent node. So another node is asked only while more than 5 s are left. Until its first answer, a client tries no silent address again before it has tried
the others.

**Tests.** `test_status_gives_up_on_live_node`.

**Cost.** None.

**Still open.** Addresses are tried one at a time, for up to 4 s each, so with four or more silent the default 10 s may end first. Dialling
several at once was not built. `test_status_finds_one_node_among_many_that_are_silent` shows it.
