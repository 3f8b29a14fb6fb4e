# empty_node_ignores_its_second_card

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** An empty node whose listed card was down never joined, though the others reached it.

**Cause.** It knew their cards only from the ledger, which it could not fetch.

**Fix.** A node names its cards when it introduces itself.

**Test.** `test_empty_node_ignores_its_second_card`.

**Cost.** None.
