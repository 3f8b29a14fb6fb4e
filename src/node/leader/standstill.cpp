#include "node/leader/standstill.h"

#include <algorithm>

namespace sluice::node {

void Standstill::Note(Duration from, Duration to, Duration held) {
  constexpr std::size_t kMostSpells = 64;
  if (!spells_.empty()) to = std::max(to, spells_.back().to);
  const Duration ran = RanBetween(from, to);
  const Duration more = std::min(held - (to - from - ran), ran);
  if (more <= Duration()) return;
  Spell newest{to - more, to};
  for (; !spells_.empty() && spells_.back().to >= newest.from; spells_.pop_back()) {
    newest.from -= spells_.back().to - spells_.back().from;
  }
  spells_.push_back(newest);
  if (spells_.size() <= kMostSpells) return;
  // Joining two keeps their sum, which is all that a clock from before or after both needs.
  std::size_t closest = 0;
  const auto span = [&](std::size_t first) { return spells_[first + 1].to - spells_[first].from; };
  for (std::size_t first = 1; first + 1 < spells_.size(); ++first) {
    if (span(first) < span(closest)) closest = first;
  }
  spells_[closest + 1].from -= spells_[closest].to - spells_[closest].from;
  spells_.erase(spells_.begin() + static_cast<std::ptrdiff_t>(closest));
}

Duration Standstill::RanBetween(Duration from, Duration to) const {
  Duration ran = to - from;
  for (const Spell& spell : spells_) {
    ran -= std::max(std::min(spell.to, to) - std::max(spell.from, from), Duration());
  }
  return ran;
}

}  // namespace sluice::node
