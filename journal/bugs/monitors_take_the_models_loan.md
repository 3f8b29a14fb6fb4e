# monitors_take_the_models_loan

**Found by** a model, testing admission under pressure.

**How it showed.** Two monitors each had a step of 12,000 ranks open, and the model's next step got no room in a nearly
empty cluster.

**Cause.** The stream's two steps that could borrow were the monitors'.

**Fix.** Any needed step may borrow, and monitors' steps are not among the two that may besides.

**Test.** `test_monitors_take_the_models_loan`.

**Cost.** None.
