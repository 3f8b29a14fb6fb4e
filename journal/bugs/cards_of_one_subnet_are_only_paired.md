# cards_of_one_subnet_are_only_paired

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** Two hosts with a working card each on one switch could not reach each other.

**Cause.** Card i was joined only to card i.

**Fix.** Crossed pairs fill the places that are left among the nine ways to a node, at the lowest rank.

**Test.** `test_cards_of_one_subnet_are_only_paired`.

**Cost.** Up to five more connections to a node. With four cards or more, some crossed pairs are still never tried.
