# restart_without_link_offers_no_card

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** A node that restarted while its listed card had no link offered no card, and was declared dead.

**Cause.** A card with no link tells no speed, and so was left out, with all that were measured against it.

**Fix.** It keeps the speed that the node's record has.

**Test.** `test_restart_without_link_offers_no_card`.

**Cost.** None.
