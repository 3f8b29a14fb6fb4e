# release_0_2_deletes_new_spill_files

**Found by** a model, testing the operator's commands.

**How it showed.** Release 0.2.0, started by mistake on an upgraded cluster, deleted every spill file before it refused.

**Cause.** The node's record kept old releases out by leaving a field out. 0.2.0 gives a missing field its default.

**Fix.** To an earlier release the record now describes a node with an impossible id, on a machine called "a later release of Sluice". The true values
are in a field that 0.4.0 cannot parse. A record that no release can parse was the first plan, but the `down` of 0.1.0 and 0.2.0 takes that for no
record, and deletes the folder. Both spare a node of another machine.

**Test.** `test_release_0_2_deletes_new_spill_files`.

**Cost.** A folder is barred only once its node has served under this release, so that a refused upgrade leaves it usable.
