# import_drops_quotas_in_silence

**Fixed. It dropped a setting.**

**Found by** a model, testing export.

**How it shows.** A capped stream had no quota in the next cluster, and nothing said so.

**Cause.** The index had no quotas.

**Fix.** It has those that match an exported stream. An import sets them after the steps, unless the cluster has one of that name.

**The price.** A larger cluster inherits the caps, unless its job sets its own first.

**Tests.** `tests/bugs/backup/test_import_drops_quotas_in_silence.py`.
