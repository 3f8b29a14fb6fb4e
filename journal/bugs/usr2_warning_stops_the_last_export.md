# A job's warning by SIGUSR2 stopped its nodes

`sluice down` stopped nodes with SIGUSR2, after which they rest for 30 s. `sbatch --signal=USR2@120` sends that signal to every step.
So the nodes stopped serving just when the job had to export, and its unread steps went with it.

`down` now uses SIGRTMIN, which no scheduler sends. Nodes and `discard-on-exit` ignore SIGUSR1, SIGUSR2 and SIGXCPU, through one function.

Keeping SIGUSR2 with a value from `sigqueue` was the other way. But a pending warning would swallow it, and a node that is still
starting would need a handler to die of it. With SIGRTMIN, a node of an earlier release dies at once instead of resting. Its data stays.
