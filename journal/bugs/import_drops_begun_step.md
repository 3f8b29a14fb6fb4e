# An import dropped a step that a subscriber had begun

This bug is fixed. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

A group opened step 1 and changed to `every=2`. It still held the step, and an export saved it. The import reported the step as imported and freed it, since `FixGroups` dealt it by the present terms alone.

The missing rule: a step that a group held in the export stays its own, if the group is still subscribed. `KeepForSubscriber` adds the group where its terms would not, and counts the step as begun, so that a later change of terms keeps it too.

An export does not say whether a step was begun. So a group that subscribes on narrower terms in the new cluster before the import is also due the steps that it held unopened, and does not skip those. That costs some releases, whereas a wrong guess would lose a step.
