# slurm_chain_cannot_restart_model

**Found by** a model, following up leads.

**How it showed.** Every later job's model got `conflict` at its first put.

**Cause.** The script never rewound.

**Fix.** It rewinds to the step that the model has noted with its checkpoint.

**Test.** `test_slurm_chain_cannot_restart_model`.

**Cost.** None.
