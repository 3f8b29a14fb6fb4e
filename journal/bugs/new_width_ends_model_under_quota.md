# new_width_ends_model_under_quota

**Found by** a model, trying to break [the new rules for room](../needed-steps.md). 0.4.0 had it only for drains.

**How it showed.** Steps of 20 MiB under a cap of 28 got `too_large` after three larger nodes joined (`join_ends_model_under_quota`). They did after two drains too (`drain_ends_model_under_quota`).

**Cause.** A quota counts parity, and narrower stripes have more of it.

**Fix.** A stream's floor may pass its cap if it has had steps as large under the present quotas, and they would fit at the cluster's full width.

**Test.** tests/bugs/room/test_new_width_ends_model_under_quota.py.

**Cost.** The cap is passed by that parity. Any later change of the quotas ends the allowance, and the error then says to raise the cap.
