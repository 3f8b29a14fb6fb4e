# containers_of_one_host_share_a_stripe

**Found by** a model, testing networks.

**How it showed.** Two containers of one machine counted as two hosts, and that machine's loss cost steps of a protected cluster.

**Cause.** A node's domain came from its host's name alone, and a container has its own.

**Fix.** A node without `--host` reports its kernel's boot id, and the ledger puts nodes with the same boot id and address on one host. Either alone
would be wrong: machines share an address behind NAT, and namespaces that stand for hosts share a boot id.

**Test.** `test_containers_of_one_host_share_a_stripe`.

**Cost.** Some clusters now report fewer hosts. Containers with addresses of their own still need `--host`.
