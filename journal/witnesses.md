# Whom a salvage asks

**Problem.** Two scripts pulled one rule both ways. In one, a stale copy called a node dead that had returned and held everything. In the
other, a node that really was long dead held the salvage up, and then counted as a lost disk. From the stale copy alone, the two look alike.

**Choice.** Make a return provable, and wait only where it cannot be.

1. A salvage asks every node that it knows of, and takes the furthest state. The dead get 3 s after the living have answered.
2. An entry counts as on disk only if enough *awaited* domains have it: those that the disks already list as alive. So after any covered
   loss, some intact disk that a salvage waits for names each node that has joined or returned.
3. With two awaited domains left, rule 2 would stop the cluster at one full folder, so one is enough there. Then a single lost disk can hide a
   return. That takes a quorum without the intact nodes, which the dead can form only in a small cluster. There the salvage waits for them.
4. A node that returns after all attests what it had seen, so whatever the first three miss is not silent.

## Options

These fell to an argument, and were not built.

| Option | Verdict |
|---|---|
| Always wait for the dead | A destroyed machine would stop every later reboot until an operator came |
| Only wait briefly | A host that boots slowly loses all, in silence |
| Count only listed nodes' disks | After an upgrade from 0.1.0 every disk id is new, so no node is listed, and none ever would be. Hence `returned_at`, which a new disk does not move |
| Wait whenever half of the domains are dead or empty | Four hosts with one long dead and one lost disk were `protected`, and must keep their steps |

The last row leaves a gap. On four hosts, a dead node that has kept its vote can go on with a host of two voters while the other two are
stopped. If that host then loses its disk in a reboot, and the returned node is over 3 s late, only rule 4 applies.
