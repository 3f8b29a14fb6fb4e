# any_of_tells_incomplete_once

**Found by** a model, testing groups.

**How it showed.** A reader in `any_of` called again after `incomplete`, and then waited in silence for its whole timeout.

**Cause.** The gateway took a step that the reader knew to be incomplete for one that was only unfinished, however long it waited.

**Fix.** One function says when an open or a wait for any is told again.

**Cost.** None.

**Tests.** `test_any_of_tells_incomplete_once`.
