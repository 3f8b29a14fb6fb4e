# grown_cluster_loses_steps_with_one_host

**Found by** a model, testing the operator's commands.

**How it showed.** A cluster that had grown from two hosts to four said protected, and one host's loss cost steps.

**Cause.** Whether hosts or nodes were the failure domains was fixed at the founding.

**Fix.** Every join and removal reviews that. Hosts become the domains once three are up and can hold the streams' windows, and repair then moves what
is misplaced. Changing at the third host regardless would let one small node fail a running model with `too_large`. Until then the cluster is not
protected, and says why. A grown cluster goes back to nodes below three hosts, or one that replaced a host of two could never drain the old one.

**Test.** `test_grown_cluster_loses_steps_with_one_host`, and `HostsTest`.

**Cost.** A stored stripe that is wider than there are hosts cannot be repaired, and keeps the cluster unprotected until its release. With two
parities, three or four hosts cover one host, where five nodes covered two nodes.
