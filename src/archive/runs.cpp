#include "archive/runs.h"

#include <algorithm>

namespace sluice::archive {
namespace {

constexpr std::size_t kBoundsInBlock = 512;

}  // namespace

std::optional<Runs> Runs::Of(std::vector<Bytes> blocks) {
  Runs runs;
  for (const Bytes& block : blocks) {
    const std::optional<geometry::Picks> bounds = geometry::Picks::Unpack(block);
    if (!bounds || bounds->empty() || bounds->size() % 2 != 0) return std::nullopt;
    if (static_cast<std::uint64_t>((*bounds)[0]) < runs.end()) return std::nullopt;
    for (std::size_t at = 0; at < bounds->size(); at += 2) {
      ++runs.count_;
      runs.numbers_ += (*bounds)[at + 1] - (*bounds)[at];
    }
    runs.ends_.push_back(bounds->values().back());
  }
  runs.blocks_ = std::move(blocks);
  return runs;
}

void Runs::Builder::Add(std::uint64_t from, std::uint64_t to) {
  if (!bounds_.empty() && static_cast<std::uint64_t>(bounds_.back()) == from) {
    bounds_.pop_back();
  } else {
    if (bounds_.size() == kBoundsInBlock) Pack();
    bounds_.push_back(static_cast<std::int64_t>(from));
  }
  bounds_.push_back(static_cast<std::int64_t>(to));
}

Runs Runs::Builder::Finish() && {
  if (!bounds_.empty()) Pack();
  return Of(std::move(blocks_)).value_or(Runs());
}

void Runs::Builder::Pack() {
  blocks_.push_back(geometry::Picks(std::exchange(bounds_, {})).Packed());
}

void Runs::Cursor::ForEachIn(std::uint64_t from, std::uint64_t to,
                             const std::function<void(std::uint64_t, std::uint64_t)>& visit) {
  const std::vector<std::uint64_t>& ends = runs_.ends_;
  for (std::size_t block = std::ranges::upper_bound(ends, from) - ends.begin(); block < ends.size();
       ++block) {
    if (std::exchange(block_, block) != block) {
      bounds_ = geometry::Picks::Unpack(runs_.blocks_[block]).value_or(geometry::Picks());
    }
    const std::size_t passed = bounds_.CountBelow(static_cast<std::int64_t>(from) + 1);
    for (std::size_t at = passed - passed % 2; at < bounds_.size(); at += 2) {
      const std::uint64_t first = bounds_[at];
      if (first >= to) return;
      visit(std::max(first, from), std::min<std::uint64_t>(bounds_[at + 1], to));
    }
    if (ends[block] >= to) return;
  }
}

}  // namespace sluice::archive
