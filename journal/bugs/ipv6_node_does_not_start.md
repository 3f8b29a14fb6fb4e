# ipv6_node_does_not_start

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** A node on IPv6 did not start with `--metrics-port`, and said that the port was in use. One that `init` had listed by IPv6 listened
only on IPv4 if it was given its card by name.

**Cause.** Debian's libcivetweb is built without IPv6, as `mg_check_feature` shows. A card's name stood for its first address only.

**Fix.** The message names that cause and the way out. A node also listens at its listed address if one of its cards has that, and may bind an IPv6
address that is still tentative. A web server of our own was rejected as too much code.

**Test.** `test_ipv6_node_does_not_start`.

**Cost.** With that library, a host that has only IPv6 serves no metrics.
