# queued_link_blames_healthy_node

**Found by** a model, testing release 0.4.0.

**How it showed.** A call whose timeout was shorter than its own host's queue said that a healthy node does not answer.

**Cause.** The client leaves a silent gateway after a second even if no other node answers, and gave the same reason for
both.

**Fix.** It blames the node only if another has answered promptly, or its peers find it silent. Otherwise the message
says that this host's link may be overloaded or cut.

**Test.** `test_queued_link_blames_healthy_node`.

**Cost.** None.
