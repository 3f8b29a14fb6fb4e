# gets_rebuild_long_after_repair

**Found by** a model, testing release 0.4.0.

**How it showed.** A node died just before 128 readers behind 100 Mbit/s got columns of a step of 32 MiB. Repair took 5
s, but after a minute only 47 were done, and 720 MiB had been fetched.

**Cause.** A get located once, and kept that plan while it waited for its turn, so it rebuilt what had long been
repaired.

**Fix.** While any of its fragments is on a dead node, a get locates again every second. Before it rebuilds a fragment,
it asks once at the new place. Rebuilds and proofs of loss still go by the first plan.

**Test.** `test_gets_rebuild_long_after_repair`.

**Cost.** Such gets keep a gateway busy with plans for up to a quarter of their time. Statistics and the tables of index
lists still keep their first plan.
