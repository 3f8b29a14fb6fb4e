# Groups of readers take turns

**Problem.** A host's transfers queue for its budget, older steps first, and a newer one waits for up to a second. Steps' ages are compared across the whole cluster. So a group that
reads old steps held up every other reader on its hosts for most of that second, on each get. The analysis then fell behind, the cluster filled, and the model waited for room.

**Choice.** A read lets older steps pass only if they are of its own stream and group. Otherwise reads go in order of arrival. Puts keep the old order, since their ages are all recent.

## How it showed

`bench/never_quiet.py --beyond-host` runs two coupled models, a model with its analysis, and viewers of old steps. None of them pauses. Meanwhile ranks are stopped for up to 6 s,
the model is rewound while its old ranks are stopped in their puts, and nodes are wiped. In 10 minutes, with 84 such troubles, nothing hung and every value was right.
But the analysis took 0.4 to 1.1 s for a get that took the viewers 0.1 s, and 0.06 s whenever the viewers were stopped.

| Medians in ms, over the troubles that did not stop the viewers | Before, 10 minutes | After, 90 s |
|---|---|---|
| The analysis's get | 350 to 1,090 | 110 to 230 |
| The model's put | 130 to 1,230 | 150 to 420 |
| The viewers' get | 90 to 150 | 70 to 170 |
| A coupled model's put | 45 to 80 | 85 to 120 |

The coupled models' fields are small, and so passed the queue before too. Their puts are slower now, presumably because the other model puts more.
The second run also had other settings of [the pace](queues-beyond-the-host.md).

The first simulator test passed with the old order too, since its readers' link had no limit. With one, the later group gets 9 steps and the older 10. In the old order they get 1 and 18.

## What is left

- A wiped node was repaired in 13 to 22 s under this load, and in 2.6 and 4.7 s with none. The loaded cluster held more steps, by an amount that was not recorded.
- Within one process, reads still go by the age of their steps alone.
