# no_memory_hangs_or_aborts

**Found by** a model, testing the client libraries.

**How it showed.** Under `ulimit -v`, a strided put never returned, and a get of listed cells aborted the program.

**Cause.** An exception in a coroutine called `std::terminate`. One in a plain task left the driver believing that a thread still ran the loop.

**Fix.** Work on lists fails by itself. Any other shortage on a loop ends that client, and not its program: its loops and lanes run nothing more, its calls are cancelled and fail with `system`, and its lease lapses. Going on was the other option. But a get whose step had thrown between taking a read off its queue and sending it would then succeed with bytes missing.

Failing each of a hand-over's 1,250 allocations in turn, once and for good, found more: destructors that allocate, `directory_iterator`, and a call that had begun before its handle was made. Two libraries would end the process if a small allocation fails at the wrong moment. The JSON library allocates as it frees a document, so the client looks for 4 MiB before it reads the cluster file. `tl::expected` copies under `noexcept`, so `error.h` gives it an error whose copy drops the message if it must. Removing that `noexcept` would not do: the half-built result would then be destroyed.

**Test.** `test_no_memory_hangs_or_aborts`, and `test_any_allocation_may_fail`, which tries every 17th allocation after the connection, or all with `SLUICE_ALLOCATION_STRIDE=1`, and every allocation of a call that fails.

**Cost.** After such a failure the program must connect again.
