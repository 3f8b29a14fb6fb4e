# other_account_swaps_launch_folder

**Fixed.**

**Found by** a model, testing with two accounts.

**How it showed.** An account that made `.sluice-netcdf` first could replace a launch's settings. It got the model's records, or gave a worker a false step.

**Cause.** The folder was used whoever owned it, and all in it was believed.

**Fix.** Each account has a folder of its own, which others cannot write. The settings' owner is asked of the open file. A stub that is to be changed must be the account's, and its folders must be its owner's. See [Accounts and views in the netCDF layer](../netcdf-accounts-and-views.md).

**The price.** One account cannot continue another's stub.

**Test.** `test_other_account_swaps_a_workers_step`, `test_other_account_takes_a_models_records`, and `test_launches_and_accounts.py`.
