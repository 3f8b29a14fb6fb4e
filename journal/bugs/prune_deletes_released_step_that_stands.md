# prune_deletes_released_step_that_stands

**Found by** a model, reading the code.

**How it showed.** A step was replaced, put back with `--of-attempt` and released. Two prunes later, a restore refused,
since its copy was gone.

**Cause.** Its files were still in `.rewound`, where `prune` spared only unreleased and rewound steps.

**Fix.** It spares the index's released steps too.

**Test.** `test_prune_deletes_released_step_that_stands`.

**Cost.** Their disk space.
