# client_sticks_to_card_with_small_mtu

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** After one change of gateway, a client always chose the card that dropped large packets.

**Cause.** The first card to try was the count of failures in a row, which any pong set back.

**Fix.** The turn grows with every connection.

**Test.** `test_client_sticks_to_card_with_small_mtu`.

**Cost.** None.
