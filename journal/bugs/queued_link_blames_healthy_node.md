# queued_link_blames_healthy_node

**Found by** a model, testing release 0.4.0.

**How it showed.** A put that lacks room ends as `unavailable`, and says that a healthy node does not answer, if its own
host's link has a long queue. Trigger: another put of the same host has filled a slow link's queue, and this one's
timeout is shorter than a round trip through that.

**Cause.** src/client/gateway_link.cpp (Watch) leaves a gateway that has been silent for a second although no other node
answers either, and the error names that node. Tries::Explain (src/client/tries.cpp) knows the true reason only if a
gateway has given it during this call.

**Fix.** **Still open.** No fix has been tried.

**Test.** `test_queued_link_blames_healthy_node`, which is expected to fail.
