# Changing addresses, NFS and shared hosts

**Problem.** Reports from other staging systems' users were replayed against 0.3.0, on pretend hosts. `tests/bugs/sites` has each as a test.

| Case | Seen | Rule now |
|---|---|---|
| Pods return with their names and new addresses | After the last restart no client found the cluster, though every node ran | A node lists itself again whenever the file has another address for it |
| NFS remembers missing names | A cluster was ready after 60 s, not 5 | After a miss, open the nearest folder and look again |
| A node for each card | Two arenas took 503 MiB under a limit of 400 | Count the founders whose addresses are this machine's |
| `srun` binds a task to one core | One data thread, and no word of it | The scripts ask for cores, and the node warns |

**Nodes that all move at once.** Each reads the file before the others have written. The list is rewritten under a lock, so a node now takes the list that it finds there. The last to come then knows all the others, and calls them.

**Which nodes share a machine.** The founders' records name their machines, but only a shared folder has those. Resolving every name would make a million lookups when a thousand nodes start, and each takes seconds where
a resolver is down. So a node tests numeric addresses, which costs one `bind`, and only those names that contain its own. Cards with unrelated names [were missed at first](bugs/nodes_of_one_host_pass_its_memory.md).

**The model's memory.** A node usually starts before the model, so it cannot measure what that will need. What it can see is whose limit it is under. One that binds only its own group is a container's or a service's, and the node takes three quarters.
One that an ancestor has is a job's, and it takes half. Subtracting all memory in use was rejected: neighbours' arenas count in that, so nodes that start together would get different sizes. Only private memory is subtracted.

**Nested launchers.** MPI's variables first came before Slurm's in all cases. A shell that is itself a launcher's one task hands its rank 0 down through `srun`, so every node took id 0.
A launcher with one task is now passed over. `PMIX_RANK` has no size beside it, so it comes after Slurm's.

**ADIOS2 2.13** was not on conda-forge, which had 2.12.1. Its private classes differ, so the build refuses it by name.

**Not shown.** The NFS test uses a mock that follows nfs(5), and no real server. Flux, PBS and MPICH were tested only by setting their variables. Nodes behind NAT, and the choice of the fastest shared network, are not done.

**A wrong guess.** The scripts first asked for `--cpus-per-task="$SLURM_CPUS_ON_NODE"`. A real Slurm refused that step as soon as the job had fewer cores on another host. `--whole` takes what the job has on each.
