# dropped_draft_blocks_seal

**Found by** the simulator, in seeds 63002734, 63011582, 63103299, 63105281 and 63207584 of 1df479b5.

**How it showed.** A rank had dropped a draft, and its step had lost more than the parity covers. Each of its repeats got `data_lost`, but its seal got `cancelled`
for ever, with advice to repeat them. One seed ended with a full ledger, which was taken for a second cause. That was only the other ranks running ahead. No release had this.

**Cause.** A draft's small adds share a bundle, and so one [note of a failed put](seal_passes_failed_sealing_put.md). A refusal cleared a note only if that one put repeated
all of it. [The earlier fix](dropped_draft_hides_abort.md) made an exception for aborted steps and blocking puts. The tests here showed the same after `conflict`,
`rewound` and `fenced`, and after `aborted` if the repeats were started puts.

**Fix.** A bundle's note says that each piece was a put of its own, so a refused repeat clears its own piece. Bundling then changes nothing that a caller can see.
`data_lost`, `rewound` and `fenced` are no fault of any one piece, so they clear the refused cells however those are cut. Started puts clear notes as blocking ones do,
and leave their own until their caller has seen the error.

| Other options | Why not |
|---|---|
| Clear all of the step's notes at `data_lost`, as at `aborted` | A lost step still takes new puts and a seal, and may be found again. An add that nobody repeated would be a hole |
| Give the seal the last refusal | The caller could not do without that put, as it may after any other refusal that it has seen |
| One note for each add | A bundle holds thousands, and every put of the step walks the notes |

**Cost.** None.

**Test.** `DroppedDraftTest`. Nine of its ten cases failed before.
