# fenced_riders_fill_a_steps_room

**Found by** a model, testing combined puts before their release.

**How it showed.** Two launches put one step from one host. It took 160 MiB for 80 written, filled the memory, and in three runs of four was not completed.

**Cause.** Fenced ranks went by a neighbour's grant, and were carried with the new launch's puts. The ledger refused them, but a batch's stripes stay whole.

**Fix.** A batch in which only some puts are fenced adds nothing, and each goes again alone.
**Other refusals still leave their bytes** until the step is freed. With half of a host's ranks refused for a differing shared value, a step took 22 MB for 16. The rule for the whole kind is to judge every put before any is added, which was not built.

**Test.** `test_fenced_riders_fill_a_steps_room`.

**Cost.** The other puts of such a batch are sent twice.
