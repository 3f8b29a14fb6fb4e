# get_replaces_dangling_link

**Found by** a model, testing the clients.

**How it showed.** `sluice get -o LINK` put a file in the link's place if its target did not exist yet.

**Cause.** `weakly_canonical` resolves only links to what exists.

**Fix.** Links in the last place of the path are followed first.

**Test.** `test_get_replaces_dangling_link` in tests/bugs/deleting.

**Cost.** None.
