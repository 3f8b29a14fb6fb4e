# recover_ignores_long_wait

**Found by** a model, reading the design.

**How it showed.** `sluice recover --accept-loss --gone --wait 60` failed after 5 s if its first status was slow.

**Cause.** That status was cut short so that plain consent could settle a tie, where no status ever comes. With `--gone` the failure was final.

**Fix.** Only plain consent cuts it short.

**Test.** `test_recover_ignores_long_wait`.

**Cost.** None.
