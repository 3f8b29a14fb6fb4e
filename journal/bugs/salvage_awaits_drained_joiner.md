# salvage_awaits_drained_joiner

**Found by** a model, fixing [k30](k30_salvage_awaits_drained_node.md).

**How it showed.** A node joined, and was drained while another was down. All hosts then rebooted, and only that other kept its disk. The salvage waited for the drained node.

**Cause.** The cluster file shows that a founder has left, since it listed them all. A joiner that it lacks might have come after the list was made.

**Fix.** `drain` and `remove` note beside the list, as `listed_at`, the founding and the ledger's index at which they made it. A node that had joined by then and is not
listed counts as dead, on a founder's terms: only if the disks do not vouch, and after it has been asked and given 3 s.

**A wrong argument.** This was first left open because an id may join again, and a salvage would then pass over a node that is serving. But a copy that knows of the second
join has a higher index for it, and waits. To a copy that does not, the node is like any joiner that it has never heard of, except that it is asked.

**Tests.** `WitnessesTest.NorIsAJoinerUnlessItCameAfterTheListWasMade`, and `test_salvage_awaits_drained_joiner`.

**A regression.** Python's status lacked the new field, so every `status()` raised until that was added. A model found it within minutes. The bindings' tests had not been run.

**Cost.** One more field in `cluster.json`, and in the status. Nodes with an outdated copy of the file still wait, and name the node.
