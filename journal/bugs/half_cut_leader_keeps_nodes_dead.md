# half_cut_leader_keeps_nodes_dead

**Found by** a model, testing recovery.

**How it showed.** The leader of ten nodes was cut off from the five that had no vote. It declared them dead, and steps that
needed their room waited, although nine nodes all reached each other.

**Cause.** Only the leader's own ears decided who was dead, and the voters had no reason to depose it.

**Fix.** The leader sends echoes to silent nodes by way of the other voters. If one voter reaches nodes of two or more domains
that stay silent, it is handed the lead. An echo proves both directions, which a node's calls for a leader would not. A process
does this once a minute at most, since each new leader restarts the clocks of death.

**Test.** `PoorLinksTest`.

**Cost.** One message between nodes. Nodes of a single domain that only the leader cannot reach are still declared dead, and
repaired around.
