# A retired group that subscribes again stays retired

This bug is fixed. Its test is `Subscriptions.ARetiredGroupThatSubscribesAgainHoldsItsSteps`.

A group was retired, and then subscribed on the same terms. The call succeeded and named a first step, but every later step was freed unread. The same happened to a declared group, and to one that had subscribed in a new cluster before an import brought its retirement.

Only a change of ranks ended retirements. Now every subscription does, and it returns the next step to be declared. Since the two commands undo each other, each is refused if it arrives after the other has been answered.

A single rank's retirement ends too. That can stall a model whose script subscribes in a loop, but `sluice status` shows a stall, and nothing shows a step that was freed.
