# given_up_voter_ousts_its_replacement

**Found by** a model, testing the nodes and their recovery.

**How it showed.** After `recover --gone`, new nodes took the ids of hung voters, which then woke. They never exited, and at a change of leader one
joined in its replacement's place. The loss of one more host then lost steps.

**Cause.** As in [returning_host_ousts_its_replacement](returning_host_ousts_its_replacement.md). The survivors' answers went to the new node, so the
old one never learnt that it was removed.

**Fix.** The same. The verdict travels on the caller's own connection, so it needs no address.

**Test.** `test_given_up_voter_ousts_its_replacement`.

**Cost.** None beyond that fix's.
