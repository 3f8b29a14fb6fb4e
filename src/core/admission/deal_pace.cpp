#include "core/admission/deal_pace.h"

#include <algorithm>

namespace sluice::core {
namespace {

// With so few, every entry may deal, and as often as it likes.
constexpr std::size_t kFewStreams = 256;
// Of the others, each entry pays for so many.
constexpr std::size_t kStreamsPerEntry = 8;
// An entry that deals walks about so many in all.
constexpr std::size_t kStreamsPerDealingEntry = 16'384;
constexpr std::size_t kLeastDeals = 8;

}  // namespace

bool HasManyStreams(const State& state) { return state.streams.size() > kFewStreams; }

LogIndex EntriesPerDeal(const State& state) {
  return Excess(state.streams.size(), kFewStreams) / kStreamsPerEntry;
}

// A grant may not outlast the quota under which it was made.
bool MayDeal(const State& state) {
  return !HasManyStreams(state) || state.index >= state.deals.next_at ||
         state.quotas_changed_at == state.index || state.changes->nodes;
}

std::size_t MostDeals(const State& state) {
  if (!HasManyStreams(state)) return SIZE_MAX;
  return std::max(kLeastDeals, kStreamsPerDealingEntry / state.streams.size());
}

void PutOffNextDeal(State& state) {
  const LogIndex entries = EntriesPerDeal(state);
  state.deals.next_at = entries > 0 ? state.index + entries : 0;
}

}  // namespace sluice::core
