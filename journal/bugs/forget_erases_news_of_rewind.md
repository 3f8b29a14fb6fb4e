# forget_erases_news_of_rewind

**Found by** a model, trying other testers' suspicions.

**How it showed.** A rewound stream waited for its model, went dormant and was forgotten. Its consumer got the new step
1 with no `rewound`.

**Cause.** As in [forget_drops_waiting_subscriptions](forget_drops_waiting_subscriptions.md).

**Fix.** The same rule.

**Test.** `test_forget_erases_news_of_rewind`.

**Cost.** Likewise.
