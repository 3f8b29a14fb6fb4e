# nodes_of_one_host_pass_its_memory

**Found by** a model, reading how nodes size themselves.

**How it showed.** Three nodes ran on three cards of one machine, listed by names that had nothing in common with the
machine's. Each took half of its memory by default.

**Cause.** A node counts the founders on its machine, but looks up only names that contain the machine's own, since a
thousand nodes must not each resolve a thousand names.

**Fix.** A machine with several addresses also asks for the names of those, which takes one lookup for each.

**Test.** `test_nodes_of_one_host_pass_its_memory`, in which a small file system stands in for the machine's memory.

**Cost.** A few lookups at the start. A card that is listed by an alias, or whose address has no name, is still missed.
