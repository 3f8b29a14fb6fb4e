# returning_catalog_is_counted_twice

**Found by** the search for needless waits, in 2 of 15,000 seeds.

**How it showed.** Nodes of 32 MiB were full, and a step of some 25,000 boxes had its catalog away. While that returned, fragments and records
together were counted at up to 2 MiB more than the node may hold.

**Cause.** The catalog shares its boxes with a step that stays, so it freed little by leaving, and got no loan. Its return is charged for those boxes,
since the other step may go meanwhile. `ReturnToTiling` then finds them and builds nothing: in seed 11748, returns that were charged 2,637,408 bytes had 139,140 of
pages, and added 906. So the count was wrong, and no node had that memory.

**Fix.** A charge serves to keep room free, and one past the budget keeps none. So a return is charged what room there is for it, and at least its pages with their
copies in snapshots. Where the loan covers the whole catalog, nothing changes. Boxes that do have to be built are counted when they are.

| Other options | Why not |
|---|---|
| Refuse the return | It would lock the reader out of a full cluster |
| Keep the catalog | Neither step's could leave, since one must go first |
| Remember which boxes a catalog left, and hold them during its return | A new reference, in snapshots and in a salvage too |

**Test.** Seeds 11748 and 14624 of `RoomSearchOfRareSeeds`.

**Cost.** If the step that shares the boxes is freed during the return, new puts may take its room. The catalog then passes the budget by up to its size, as any does that has no loan.
