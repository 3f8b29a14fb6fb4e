# put_of_shared_tensor_sends_freed_memory

**Found by** a model, checking assumptions about other software.

**How it showed.** A tensor was handed to a queue while its `start_put` waited. Readers got another tensor's values, or
the process crashed.

**Cause.** To share a tensor, PyTorch swaps new memory into its storage and frees the old. The put held the storage, and
not the memory.

**Fix.** `start_put` clones a tensor that is not shared yet. PyTorch has no public way to hold the memory itself.

**Test.** `test_put_of_shared_tensor_sends_freed_memory`, with PyTorch 2.13.

**Cost.** A copy of each such tensor until its put ends, which `share_memory_()` avoids. A tensor that another thread
shares during a blocking call is still freed under it, as under PyTorch's own operations.
