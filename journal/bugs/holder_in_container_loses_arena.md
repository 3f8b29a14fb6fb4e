# holder_in_container_loses_arena

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** `discard-on-exit` ran in a PID namespace of its own. Nodes that were stopped and started again came back empty,
while the holders still had their arenas.

**Cause.** The arena's name is a link through the holder's process id. Where that id means nothing, the link looked like that of a holder
that had ended.

**Fix.** The holder takes the arena only from a running node in its own PID namespace, and refuses one in another. That leaves a node
that is restarted in another namespace, so the holder also keeps a lock in the memory folder. A link that leads nowhere while that lock
is held is an error, and no longer an arena that is gone.

**Tests.** `test_holder_in_container_loses_arena`, `test_a_node_in_a_container_leaves_a_held_arena_alone`.

**Cost.** Where each job step has its own process ids, `discard-on-exit` exits with 1, and the arenas outlast the job.
