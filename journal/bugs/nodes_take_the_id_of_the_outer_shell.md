# nodes_take_the_id_of_the_outer_shell

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** In an interactive Slurm shell, every node that `srun` started took id 0.

**Cause.** Any other launcher's rank was preferred to Slurm's, though it had been inherited from the shell.

**Fix.** A variable that the Slurm task itself began with is not an inner launcher's. Writers judge `PMI_SIZE` in the same way.

**Test.** `test_nodes_take_the_id_of_the_outer_shell`.

**Cost.** None.
