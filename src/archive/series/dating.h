// The times of an archive's steps: which period of the calendar each is in, and their units.
// See journal/calendar-means.md.
#pragma once

#include "archive/series/source_step.h"

namespace sluice::archive {

// For a recipe that goes by the calendar. The first step tells the catalog which arrays date it.
[[nodiscard]] Result<Dating> DatingOf(SourceStep& step, const Client& client, Catalog& catalog);
// Fails if the time has gone back, since the same days would then count twice.
[[nodiscard]] Status CheckFollows(const Catalog& catalog, const LoggedStep& before,
                                  const LoggedStep& now);
// Its length, in some unit. An instant weighs next to nothing, but as much as any other.
[[nodiscard]] double WeightOf(const Dating& dating);

// A model may count from another date after a restart. The folder keeps the units that it began
// with, so a step's array is given those if its times can be converted.
void TakeUnitsOfFolder(const Catalog& catalog, const Series& series, const Declaration& step,
                       ArraySpec& array);
// By series, of those that hold such times.
[[nodiscard]] std::vector<std::optional<TimeScale>> ScalesOf(const Catalog& catalog);
// `times` are of that array of the step, as they are stored.
[[nodiscard]] Status ConvertTimes(const SourceStep& step, std::size_t array, const Series& series,
                                  const TimeScale& scale, ByteSpan times);

}  // namespace sluice::archive
