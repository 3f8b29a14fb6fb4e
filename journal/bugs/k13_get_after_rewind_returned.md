# k13_get_after_rewind_returned

**Found by** a model, testing the stated limits.

**How it showed.** A get of a shared array succeeded a full second after another client had rewound or aborted its step.

**Cause.** Shared values come with the open, and a get of nothing else never asked the cluster. Nor did `Holes` of such an array.

**Fix.** Both ask the gateway whether the step is still there, unless it was opened in the last 20 ms, as for a plan that comes with an open. A step that was merely released
still gives its shared values: they are what was put, and programs read the time of a step that they have just finished.

**Test.** `test_k13_get_after_rewind_returned`.

**Cost.** One round trip for such a get, which now needs the cluster.
