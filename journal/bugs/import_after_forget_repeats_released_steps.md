# import_after_forget_repeats_released_steps

**Found by** a model, trying other testers' suspicions.

**How it showed.** After `sluice forget`, a repeated import delivered released steps again.

**Cause.** It looked for its receipts only once the cluster had said `already_freed`.

**Fix.** If the folder has this cluster's receipts and the cluster has no trace of the stream, only `--restore` puts it
again. A stream that was lost whole looks the same, so the steps are not just skipped.

**Test.** `test_import_after_forget_repeats_released_steps`.

**Cost.** A read-only folder has no receipts, and is still imported again.
