# reader_remembers_freed_steps

**Found by** a model, testing the core.

**How it showed.** A reader whose steps another handle released took 13 times as long for a `Next` by step 8,000.

**Cause.** It named every step that it had opened and not released itself, in each request.

**Fix.** Once it names 128, the answer says which are freed, but for the newest 64.

**Cost.** A worker that releases such an old step by its number succeeds, where it got `conflict`.

**Tests.** `test_reader_remembers_freed_steps`.
