# restored_cluster_repeats_fingerprint

**Found by** a model, following other testers' leads.

**How it showed.** A cluster was put back from copies, and a step was put anew. The repeated export kept the old declaration, so 42 bytes came back as
15. Another model found it through dask's names.

**Cause.** The fingerprint hashed the cluster id, the epoch and the generation, which a restored ledger deals again.

**Fix.** The ledger draws it from the leader's random reign as well, and stores it. The index has the landmark of its last export, and a cluster that
has not passed it is refused, since the folder may have the only copy of what it lacks.

**Test.** `test_restored_cluster_repeats_fingerprint` in tests/bugs/export.

**Cost.** Eight bytes a step. Steps of earlier releases keep the fingerprint that they had.
