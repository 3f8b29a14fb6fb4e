#include <algorithm>
#include <ranges>

#include "migration/rules.h"

namespace sluice::migration {

void NoteWhereWritersBegan(const old::core::State& /*was*/, core::State& state) {
  const auto is_imported = [&](Generation step) { return state.steps.at(step).origin.has_value(); };
  for (core::Stream& stream : std::views::values(state.streams)) {
    if (stream.origin || stream.loss || stream.news.groups_lost_in ||
        std::ranges::any_of(std::views::values(stream.steps.live), is_imported)) {
      continue;
    }
    stream.beginning.written_from = stream.Lowest();
  }
}

}  // namespace sluice::migration
