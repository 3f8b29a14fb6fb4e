# manual_loader_loses_prefetched_steps

**Found by** a model, working through reports about other tools.

**How it showed.** With the manual's PyTorch recipe, one look at a batch lost 24 to 40 of 200 steps.

**Cause.** The recipe released each step in a process of the loader, which fetches two batches ahead.

**Fix.** The recipe uses no such processes. It keeps a batch's steps, and releases them when the loop asks for the next.

**Test.** `test_manual_loader_loses_prefetched_steps` runs the manual's text with PyTorch 2.13.

**Cost.** The stream needs room for a batch, and reading no longer overlaps with training.
