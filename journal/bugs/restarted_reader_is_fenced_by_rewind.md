# restarted_reader_is_fenced_by_rewind

**Found by** a model, testing the fixes of recovery.

**How it showed.** The only reader of a consumer read ten steps and exited, and the model rewound to step 3. Its restart got `rewound`, and then
`fenced`. No release had this: [the fix for a hidden second reader](rewind_hides_second_reader.md) caused it.

**Cause.** A new reader inherited its consumer's marks, but not those that a rewind had set aside.

**Fix.** It inherits both, and compares only marks that a later rewind sets aside.

**Test.** `test_restarted_reader_is_fenced_by_rewind`.

**Cost.** None.

**The simulator** then fenced a lone reader in 4 of 1,100 seeds, such as 434. The news of a rewind names the lowest step that any later one has discarded, so the reader had forgotten
a step before it heard of the rewind that set its mark aside. It now compares once, when it has heard of all, with everything that it had before any of them.
