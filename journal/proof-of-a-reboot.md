# What proves a reboot

**Problem.** A salvage gives up every step in memory, and two signs led to one too easily: [a new boot id](bugs/new_boot_id_counts_as_reboot.md), and
[an absent arena](bugs/private_shm_counts_as_reboot.md). Containers show both while the bytes still exist. Nothing here was a matter of speed, so the
options fell to arguments and tests.

## A new boot id

A log in memory cannot outlast a reboot, so one that is there has seen none. The exception is a folder that somebody saved while the node ran, and
copied back. If the state folders come from the same moment, the cluster would go back in time and tell nobody.

| Option | Verdict |
|---|---|
| Keep every log in a memory file system | Has that hole |
| Record the count of starts beside it | A copy made during the last run has the right count |
| A file handle, whose generation is random on a tmpfs | A container's filter of system calls may refuse it |
| The time of the last change to a file | Changing the volume's owner moves it |
| **The file system's id, and the folder's inode and time of birth** | Chosen. No copy has those. An older kernel gives only the inode |

## An absent arena

| The node finds | It concludes |
|---|---|
| Another boot | The memory is gone |
| The same device number and mount root | It was deleted, as by `RemoveIPC`. Or a new tmpfs has that number, which shows that the old one has ended |
| Another, and a folder with its note | The folder was moved |
| Another, and no such folder | The memory may be out of sight |

| What to do about the last | Verdict |
|---|---|
| Refuse to start | One container that restarts must simply be rebuilt |
| Count it as a missing disk | Accepting that loss would give up the durable steps too |
| Wait only past the parity | Of three voters, one that rebooted and one out of sight are a salvage, and the second's log would prevent it |
| **A salvage waits for any such node** | Chosen. Consent costs the steps in memory, and may be given in advance |

Sites give each job a `/dev/shm` of its own, and the next job must not wait. So after a clean stop nothing is awaited, unless the ledger has a step
that a salvage would drop. After a crash the copies on disk may lack such a step, so the cluster always waits.

**Wrong guess.** A node first forgot its old memory as soon as it had caught up with a leader. But a leader whose quorum has just gone still sends
pulses. `OneIsAwaitedIfItWouldMakeUpForAHostThatRebooted` lost its step in 3 seeds of 3. A node now forgets only once its join is committed.

A start without the memory also deleted a log that had overflowed to the disk, since its mark was out of sight. That file now stays until there is
another log.

**Left.** With a new boot id and a new `/dev/shm` together, nothing differs from a reboot.
