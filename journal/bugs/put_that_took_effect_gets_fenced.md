# put_that_took_effect_gets_fenced

**Found by** a model, following leads from the code.

**How it showed.** A put's answer was lost, and its process was held while the rank was replaced and four more steps were freed. The put then got `fenced`, which says that it never took effect, though a reader had had it.

**Cause.** The ledger turned every failure of a fenced writer's commit into `fenced`.

**Fix.** For a step that it has forgotten, it gives that step's own error. A client that knows that its put was never offered before still says `fenced`.

**Cost.** A fenced program of 0.4.0 that puts a tiny, forgotten step hears of its fence only at a later put.

**Tests.** `test_put_that_took_effect_gets_fenced`.
