# inner_run_name_does_not_reach_ranks

**Found by** a model, testing release 0.6.0.

**How it showed.** Two copies that a script names by `SLUICE_RUN`, inside `sluice run`, fill one step together. Their launcher passes on only
`SLURM_*` or `OMPI_*`, as `srun --export=NONE` does, and Open MPI to other hosts. Here `env -u` stands for it.

**Cause.** `RunNameInEnvironment` in src/client/run_variables.h falls back on the forwarded variables, which only `sluice run` sets, so the name that
a script gives is dropped unseen.

**Fix.** **Open.** The rule that its finder proposes: there is one way to name a launch. A rank that lacks `SLUICE_RUN` cannot tell, so either a
process in which the variables differ is refused, which warns on the first host, or the manual says that only `sluice run --name` renames. Such a rank
has exactly the outer launch's environment. No process of Sluice need ever see the inner name, so nothing can refuse it. The manual now says how to rename.

**Test.** `test_inner_run_name_does_not_reach_ranks`, which is expected to fail.

**Cost.** None.
