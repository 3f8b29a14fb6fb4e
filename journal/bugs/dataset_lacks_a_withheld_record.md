# dataset_lacks_a_withheld_record

**Found by** a model, testing the last fixes.

**How it showed.** Inside a launch, xarray's engine silently lacked a closed last record that was short, and a reader waited for it until its timeout.
Release 0.6.0 gave it.

**Cause.** Only a view through netCDF delivers what the launch withholds. Sluice's own clients do not pass through the layer.

**Fix.** **Open.** The rule that its finder proposes: whatever opens a stream inside a launch first delivers what that launch withholds of it. It was
found too late to try.

**Test.** `test_dataset_lacks_a_withheld_record`, which is expected to fail.

**Cost.** None.
