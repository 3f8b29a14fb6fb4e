# manual_loader_leaves_steps_with_traceback

**Found by** a model, testing the manual's recipes.

**How it showed.** After an error inside the manual's PyTorch loader, the next loop stood by at the end of the stream for as long as the error was kept,
as a notebook keeps it.

**Cause.** The traceback holds the loader's frame, and so the batch's steps. The recipe relied on their handles being freed.

**Fix.** It unpins what is left of a batch, however that ends. An iterator that the program keeps can still go on, so it still has its batch, as the
manual now says.

**Test.** `test_manual_loader_leaves_steps_with_traceback`.

**Cost.** If the cluster is down, the error takes up to 8 s more to leave the loader.
