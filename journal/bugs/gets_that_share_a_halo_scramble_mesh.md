# gets_that_share_a_halo_scramble_mesh

**Found by** a model, testing the clients and connectors.

**How it showed.** Two non-blocking gets read tiles with a common halo, of an array that was put with index lists. Both
succeeded, and cells had other cells' values.

**Cause.** Such a get receives into its target in the order of the puts, and then shuffles it. It guarded against shared
memory only among its own pieces.

**Fix.** A client's gets from steps with index lists take turns if their ranges of addresses overlap. Keeping only the
later get from shuffling would not do, since it would still write into the earlier one's scratch space.

**Test.** `test_gets_that_share_a_halo_scramble_mesh`.

**Cost.** Tiles that only interleave in memory take turns too. Gets of different clients are not kept apart.
