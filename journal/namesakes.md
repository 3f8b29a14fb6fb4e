# Two processes with one id

**Problem.** A node was only its id. Any process that had one could join in the place of whichever held it, and could point its peers' address for that id at itself.
Two replaced hosts that booted again [ousted their replacements](bugs/returning_host_ousts_its_replacement.md), and so did
[voters that had been given up](bugs/given_up_voter_ousts_its_replacement.md). Each cost every step. The only guard was one question at a node's start, which took no answer for "free".

**Choice.** A process is a *stranger* to the holder of its id if it has another address and another disk, and the holder is not declared dead.

| Part | Rule |
|---|---|
| The ledger | Refuses a stranger's `Join`. So whatever else goes wrong, a node that the leader hears keeps its place |
| Each peer | Ignores a stranger for 2.5 s while it calls the holder, and for as long as the holder answers. It takes the holder's address again whenever it hears it |
| The stranger | Exits when a peer has heard the holder twice, half a second apart, since it met the stranger. It obeys only a peer whose ledger is as far as its own |

Both tests failed on 0.6.0 and pass now. No other design was built. These were dropped by reasoning:

| Option | Why not |
|---|---|
| Only the ledger's rule | The stranger still draws the holder's feed. A node that cannot hear stops its heartbeats, is declared dead, and is then replaced by the rules |
| Every new process waits for the death | Each restart would cost 5 s and a repair, and a job that moves all its folders to other hosts would declare every node dead |
| Peers ignore a stranger whenever they have a leader | This was my first design. Two empty replacements can be needed for a quorum, or lead it. The others would ignore them once it formed, lose it, heed them again, and never declare the old ones dead |
| The stranger exits after a fixed wait | A slow declaration of death, as after several elections, would end a rightful replacement |
| One hearing of the holder as proof | A killed process's last bytes can arrive after a cut has healed |

The index in the verdict matters. A peer that has yet to apply the replacement's `Join` takes the replacement for the stranger, and the woken old node for the holder.

A tester then showed two gaps, which 0.6.0 had too. [After a reboot](bugs/returning_hosts_hide_their_replacements.md) the holder has another incarnation, so it is now known by its address or disk.
And [a holder that is only cut off](bugs/returning_hosts_oust_cut_off_replacements.md) is declared dead, so the disk that it replaced stays a stranger while steps need it.

**What it does not cover.** A copy of a node's folder that is started on another host has the same disk, and passes for a restart. Only the question at its start guards that.
Without a quorum, a stranger whose holder is silent for 2.5 s is heeded, as an empty replacement must be.
