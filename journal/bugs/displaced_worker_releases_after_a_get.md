# displaced_worker_releases_after_a_get

**Fixed.** It was never released.

**How it showed.** In 3 of 30,000 seeds of the simulator (8669, 29746 and 29820 at ad47a3eb), a worker's release succeeded though the step had gone to another. In the seed that was traced, the worker had been paused in the middle of a get.
A program that commits its result when its release succeeds would have committed that step twice.

**Cause.** A release names the ledger's index at its open, and is refused if the step has been taken since. The handle kept that index in a field that a get also moved forward, whenever it asked the ledger about missing fragments.

**The missing rule.** The index of an open never changes. It has a field of its own now. The rule for groups that change their size reads the same index.

**A wrong guess.** The stream was closed and idle by then, so I first searched the code that makes a stream dormant. Printing the two numbers that are compared showed an open at 223 of a step that was taken at 29.

**Why nothing had seen it.** The suite runs 1,000 seeds, and the staged tests paused workers only between calls. `WorkersTest.AWorkerThatIsPausedAnywhereInAGetHasItsReleaseRefused` pauses one at twelve points of a get.
