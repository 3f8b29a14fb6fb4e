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

## A death is news too

At first rule 2 dropped a node as soon as it was declared dead, and rule 3 judged a cluster small by all its domains, dead or alive.
That [voided salvages](bugs/dead_hosts_void_salvage.md) of protected clusters, and left a gap on four hosts: a dead voter could return and go on
with a host of two voters while the other two were stopped, on that host's disk alone.

Now a node stays awaited until its death is on disk, so three awaited domains cannot shrink to one behind the disks' back. A salvage
waits for the dead only if as many disks are lost as rule 2 asked for.

| Option | Verdict |
|---|---|
| Only stop waiting where three domains are awaited | Of five hosts, two long dead could return and go on with one of the three. Its lost disk would hide that |
| Ask whether the dead still had votes | The ledger does not name the voters, and the log that does is gone after a reboot |

## So are a removal and a return

A node also stopped being awaited as soon as it was removed, or died and returned. That gap was known by argument, and `NewsThatTheDisksLackSparesNoneOfThem` then showed it with one lost disk.
Of three nodes, one's disk hangs, another is removed or restarts with a full folder, and a fourth joins. A release was acknowledged on the disks of the first and the new node. After a power cut that
cost the first its disk, the other two went on without asking the new one, and the released step was back.

Now a return is news only after a death that reached disk. A removed node's domain counts towards the number of disks that are needed until the removal is on disk.
That number never exceeds the domains that remain, since removing the dead is an operator's way out. So the gap stays for one who removes all but one of the awaited domains, and then starts the removed nodes again.
