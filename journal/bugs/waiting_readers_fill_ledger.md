# Readers that waited for a step took the room of its record

**Found by:** the simulator, at seeds 22392, 4623 and 24396 of ad47a3eb. All three have a ledger of 64 KiB that cannot borrow.

**How it showed:** Every put got `the ledger is full of other steps` for ever, though in seed 22392 there was no step at all. In seed 24396 a stream's
fourth writer got `too_large`: `nodes cannot track more than 3 writers`.

**Cause:** A stream notes its last 64 withdrawn opens, at 144 bytes each, and a worker withdraws one whenever its wait runs out. Only dormancy removed
them. So the longer readers waited for a step, the less room it had. Early pins also stayed until their step was declared.

| Seed | Budget | Streams' own records | Withdrawn opens among them |
|---|---|---|---|
| 22392 | 49,152 | 43,042 | 18,432 |
| 4623 | 49,152 | 38,471 | 18,432 |
| 24396 | 24,576 for one stream | 24,830 | 7,488, and there were two early pins |

The first guess was that steps had filled the ledger while they waited for a subscriber. A listing of the ledger's sums showed that this was
[another bug](full_ledger_refuses_awaited_subscriber.md).

**Fix:** What only a reader's wait has added is forgotten before a stream's oldest step, a writer, a subscription or a new stream is refused.
`ForgetOpens` drops one stream's early pins, which only save time, or all but the newest 8 of its withdrawn opens. A pin that was sent before a
forgotten withdrawal is ignored, as it is when the list overflows.

It comes after borrowing, and keeps 8, because a note is not quite spare: a gateway that still serves a withdrawn open pins it anew, and only the
list refuses that. For the same reason the list was not simply shortened for all streams. The number 8 is a judgement, and was not measured.

**Test:** `FullLedger.OfWithdrawnOpens*`, `OfEarlyPins*` and `StillIgnores*` in `tests/unit/core/full_ledger_test.cpp`.

**Cost:** In a full ledger, a withdrawn open can leave the list after 8 later withdrawals rather than 64. Each refusal by a full ledger walks the
streams. A backlog forgets no opens, since a release makes its room.
