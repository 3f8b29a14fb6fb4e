#include "core/budget/trimming.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "core/budget/dormancy.h"
#include "core/records/metadata.h"
#include "core/streams/history.h"

namespace sluice::core {
namespace {

constexpr std::size_t kLeastNotes = 8;

// About what the ledger counts for one.
constexpr std::uint64_t kNoteBytes = 144;

// A look walks all streams.
constexpr LogIndex kEntriesBetweenLooks = 64;

std::array<std::size_t, 3> LengthsOf(const Stream& stream) {
  return {stream.history.freed.notes(), stream.history.given_up.size(),
          stream.history.aborted.size()};
}

// The length that the longest lists must be cut to, for all to fit in `notes`. None if they do.
std::optional<std::size_t> LengthThatFits(const State& state, std::size_t notes) {
  std::vector<std::size_t> lengths;
  for (const Stream& stream : std::views::values(state.streams)) {
    std::ranges::copy_if(LengthsOf(stream), std::back_inserter(lengths),
                         [](std::size_t length) { return length > kLeastNotes; });
  }
  std::ranges::sort(lengths, std::greater());
  for (; !lengths.empty(); lengths.pop_back()) {
    const std::size_t even = notes / lengths.size();
    if (lengths.back() > even) return std::max(even, kLeastNotes);
    notes -= lengths.back();
  }
  return std::nullopt;
}

}  // namespace

void TrimHistories(State& state) {
  const std::uint64_t budget = OwnBudget(state);
  if (state.index % kEntriesBetweenLooks != 0 || state.stream_metadata_bytes <= budget / 8 * 3) {
    return;
  }
  const std::optional<std::size_t> most = LengthThatFits(state, budget / 4 / kNoteBytes);
  if (!most) return;
  for (auto& [name, stream] : state.streams) {
    if (std::ranges::max(LengthsOf(stream)) <= *most) continue;
    ForgetOldestGaps(stream, *most);
    KeepNewest(stream, stream.history.given_up, *most);
    KeepNewest(stream, stream.history.aborted, *most);
    ReckonStream(state, name, stream);
  }
  state.changes->room = true;
}

}  // namespace sluice::core
