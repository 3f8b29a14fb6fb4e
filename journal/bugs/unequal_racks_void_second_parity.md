# unequal_racks_void_second_parity

**Found by** a model, testing the nodes and their recovery.

**How it showed.** With `--parity 2 --survive rack` on racks of 6, 1 and 1 hosts the status said "protected", and the reboot of two hosts lost every
step in memory.

**Cause.** A rack may have at most two of five votes, so those racks have room for four, and the cluster settles for three. `protected` asked only for
the cover that was left.

**Fix.** If the hosts alone would cover two losses and the racks do not, the cluster is not called protected, and `host_exposure` says to add a host
to a small rack or a new one. No choice of voters gives both: four votes as 2, 1 and 1 lose their quorum with the large rack or with two hosts, and
five need three in the large rack.

**Test.** `test_unequal_racks_void_second_parity`. It awaited protection on those racks, and now follows the advice first.

**Cost.** Such a cluster is not `rack_protected` either, though it survives a rack's loss, and `sluice wait --protected` waits.
