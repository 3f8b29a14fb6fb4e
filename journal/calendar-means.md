# Means by the calendar

`--mean N` counts steps, so it cannot make a month, and it weighs February as January. Users had to archive every step and run CDO.

## Dates

| Option | Trouble |
|---|---|
| UDUNITS | It has only the standard calendar |
| cftime | It is Python |
| CDO's own | It is no library, and has no Julian calendar |
| **`std::chrono` for Gregorian dates, and one table of months for the rest** | Chosen. The table also serves `month_lengths`. Years are reduced by 400, since `std::chrono` ends at 32,767 |

Times are rounded to a millisecond, or 24 steps of 1/24 of a day could end before midnight. Units of months and years are refused
unless the calendar's are all alike, since CDO and UDUNITS disagree on them.

## Which period a step is in

Many models stamp a mean with the end of its interval, so January's is dated 1 February. By the stamp, as CDO goes by default, every
period would be one step late, and its bounds would show it. So the middle of the bounds decides, as with `cdo --use_time_bounds`.
A step is never split between periods. The row's bounds say what it really covers.

The log has each step's interval and period, so a rewind, a mask and the other parts need not read the time again. With bounds, the step
that reaches a period's end closes it. Without them only a later step can: guessing from the spacing would fail when a model changes that.
A time that goes back with no rewind is refused, and so are bounds that run from the model's start. An instant that is given twice counts twice, as in CDO.

## Weights

A mean weighs by the bounds' length, and a sum does not. The weight is milliseconds times 2<sup>30</sup>, and at least 1. So a record of no length,
such as CESM's first, adds nothing to a mean, while a run of such records is averaged evenly, with no second rule. Periods of N steps keep
the weight 1, so their sums and files are as in 0.5.0.

`--skip-missing` needs a weight for each element, which doubles the memory and the restart points of a mean. It is off by default because
a mean of three hours would look like one of a month. Its speed has not been measured.

A sum of packed numbers must add `add_offset` once for each step, and a reader adds it once. The stored sum makes up the difference.

## Attributes

CF lets `cell_methods` name an axis once, and 0.5.0's rule would have given `time: mean time: mean` now that the axis is the time.
A mean of means is now `time: mean`, and a maximum of means says so in a comment. A time without bounds gets the first and the last
of each row, as from CDO. The period's own ends would be untrue of a short one.

## Units that change

A restarted model may count from its restart. Such a step used to end the folder. Its times, and their bounds, are now converted as they are read,
in archives of steps too. They are refused if the array's type would be over a millisecond off, as float32 soon is, or if they are packed.
Before, bounds had no check of their own: they change their meaning with their owner's units, and not their declaration.
A dataset of live steps does not convert, and still gives `conflict`.

## How it was checked

Drawn runs in six calendars have three restarts each, with kills, new units and missing values. Their means, sums, minima and maxima equal those
of CDO 2.1.1 on one file of the surviving steps, bit for bit, in 24 runs. The values are whole numbers, so that sums are exact in any order.
CDO got the Julian runs as the same dates in `all_leap`. Unequal weights are compared with NumPy, for drawn fields of every real type.
