# second_address_of_a_name_is_never_tried

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** No client got through if a name's first address was silent.

**Cause.** A channel went on to the next address only when the kernel gave up, after 30 s.

**Fix.** Each address joins the race 40 ms after the one before, and the first connection wins.

**Test.** `test_second_address_of_a_name_is_never_tried`.

**Cost.** None.
