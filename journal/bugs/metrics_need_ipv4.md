# metrics_need_ipv4

**Found by** a model, testing release 0.4.0 on unusual sites. It is what remains of
[ipv6_node_does_not_start](ipv6_node_does_not_start.md).

**How it showed.** A node that listens only on IPv6 refuses to start with `--metrics-port`.

**Cause.** Debian's libcivetweb is built without IPv6.

**Fix.** **Still open.** Not tried: build that library from its source, with IPv6.

**Test.** `test_metrics_need_ipv4`, which is expected to fail.

**Cost.** None yet.
