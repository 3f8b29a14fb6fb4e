#include "node/upkeep/missing_memory.h"

#include <algorithm>
#include <limits>

namespace sluice::node {

MissingMemory::MissingMemory(const Self& self, const core::State& state, store::Store& store,
                             const Keeper& keeper)
    : self_(self),
      state_(state),
      store_(store),
      keeper_(keeper),
      era_(state.era),
      since_(self.loop.Now()) {
  store_.SetUnseenThrough(Generation{std::numeric_limits<std::uint64_t>::max()});
}

void MissingMemory::Receive(const wire::Consent& consent) {
  consented_ |= consent.incarnation == self_.info.incarnation && consent.as_of == 0 &&
                consent.at_most == LossAtStake::kNothing && consent.nodes == std::set{self_.id()};
}

bool MissingMemory::MayBeNeeded() {
  if (state_.FindNode(self_.receipt()) == nullptr) return true;
  if (!newest_) newest_ = state_.last_generation;
  const auto lies_here = [this](const auto& entry) {
    return entry.first <= *newest_ && entry.second.ShareOf(self_.id()).bytes > 0;
  };
  const bool needed =
      !IsGivenUp() && !keeper_.Sound() && std::ranges::any_of(state_.steps, lies_here);
  store_.SetUnseenThrough(needed ? newest_ : std::nullopt);
  return needed;
}

// A salvage has given up every node's memory.
bool MissingMemory::IsGivenUp() const {
  const std::optional<Timeout>& patience = self_.cluster.accept_loss_after;
  return consented_ || (era_ != 0 && state_.era != era_) ||
         (patience && std::chrono::floor<Timeout>(self_.loop.Now() - since_) >= *patience);
}

}  // namespace sluice::node
