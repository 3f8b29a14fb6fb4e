# refused_release_0_4_rewrites_records

**Found by** a model, testing the upgrade from 0.4.0.

**How it showed.** Release 0.4.0, started on upgraded folders, cleared `stopped` and `holdings` in each `node.json`
before it refused them.

**Cause.** Nothing in that record kept 0.4.0 out.

**Fix.** The record now has a form that 0.4.0 cannot parse. That came with the fix for its `down`, and the test had been
passing unnoticed, since an expected failure that passes is no error.

**Test.** `test_refused_release_0_4_rewrites_records`.

**Cost.** None.
