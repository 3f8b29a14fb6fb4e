# forget_drops_waiting_subscriptions

**Found by** a model, testing the operator's tools.

**How it showed.** A job subscribed its analysis to 600 streams that had not begun, and `forget` deleted 359 of the
subscriptions.

**Cause.** A stream with no step and no writer counts as finished, and so may go dormant. `forget` dropped all that
were.

**Fix.** It spares the open streams that have subscribers or owe news. Those are the ones that keep their names while
dormant. Sparing every open stream would keep all that scripts leave unclosed.

**Test.** `test_forget_drops_waiting_subscriptions`.

**Cost.** Such a stream must be closed before it can be forgotten.
