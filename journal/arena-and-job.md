# An arena that outlives its node, but not its job

A crash must keep a node's memory, and a job's end must free it, or the next job on the host starves. [The first answer](site-limits.md) took the
arena's name away at the start, which gave the second and broke the first. A node cannot tell the two apart, since both may be a SIGKILL. All
options but the last were rejected by reasoning.

| Option | Why not |
|---|---|
| Keep the name, and delete at SIGTERM | A job may end with SIGKILL alone |
| The next node on the host removes what dead nodes marked as disposable | The next job may be another user's, and the dead node's job may still be running |
| An epilog | It takes the site's administrator |
| The node starts a helper that holds the arena | The helper is in the node's step, and is ended with it |
| `sluice node` supervises a child, and restarts it | Killing the step still destroys the data |
| **A step of its own holds the arena** | Chosen. It lasts exactly as long as the job, and the kernel frees the memory however it ends |

`sluice discard-on-exit` opens the arena, and renames over it a link to its own descriptor under `/proc`. A restarted node opens the same path as
ever. There is no socket and no protocol, the two may start in either order, and `down` and `clean` read the arena as before. A process id can be
given out again, so the link is believed only while `/proc` says that it leads to this folder's deleted arena.

The holder looks five times a second, so an arena whose job is killed within that time of its creation stays. If the holder alone is killed, the
node runs on, but its next crash loses its memory.

Discarding keeps the node's copy of the ledger. Deleting that as well had made a restart found a new cluster, with no word to the readers.
