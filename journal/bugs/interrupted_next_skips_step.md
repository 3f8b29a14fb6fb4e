# interrupted_next_skips_step

**Found by** a model, following leads.

**How it showed.** A signal handler raised while `reader.next()` was wrapping its step. That reader never yielded the step, and ended
cleanly. With 200 arrays, 28 of 37 interrupts did so.

**Cause.** The native reader had noted the step as opened, and dropping its handle only unpinned it.

**Fix.** If anything is raised between the native call and the return, the step is put back, through the undoing that a cancelled native
call already had. Python may run a handler right after any call returns, so the result is stored by the same C call that makes it
(`list.extend` over `starmap`). A destructor that put back an undelivered step was the other choice, but a traceback keeps the step alive
past the next `next`. One window is left: a handler that raises while the exception for `rewound` is being made, a few microseconds,
replaces that news.

**Test.** `test_interrupted_next_skips_step`.

**Cost.** One more method in C++, `OpenStep::PutBack`.
