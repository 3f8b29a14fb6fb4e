# two_parities_stop_puts

**Found by** a model, testing admission.

**How it showed.** With `--parity 2` on three hosts, `status` said protected, and yet no put went in while one host was down.

**Cause.** A stripe of one fragment and two parities needed three failure domains.

**Fix.** Under five domains, two parities cover only one loss, so two live domains are enough. A stripe then has two of its three copies in one of them. The ledger
accepts that only while exactly two domains take puts. The second copy counts as misplaced, so the cluster is not protected until repair has moved it.

Writing such stripes with one parity would take less room. But nothing adds parity later, so `protected` would overstate them once the cluster had grown.

**Test.** `test_two_parities_stop_puts`.

**Cost.** Puts wait until the host is declared dead, about 5 s. A step may then take half of the smaller domain's free memory, since either may get two copies.
