# changed_owner_starts_empty

**Found by** a model, testing the fixes to the commands that delete data.

**How it showed.** A stopped cluster's folder was given to another user with `chown -R`, but not its folders in `/dev/shm`. `up` exited
with 0, and every step was lost. The release before had refused to start.

**Cause.** The fix that keeps nodes out of other users' folders took such a folder for none, and recorded a new name over it.

**Fix.** A recorded memory folder that is not this user's is a doubt, unless it can be seen to have no arena. The node then refuses
while steps may need it. `down` had the same mistake for nodes that were killed, whose copies on disk need not name the steps.

**Tests.** `test_changed_owner_starts_empty`, `test_down_doubts_memory_that_is_another_users`.

**Cost.** A stranger who takes the folder's name after a reboot, and closes it to others, looks the same. That node then starts only
once the others run, or with `--discard`.
