#include "client/lists/memory_turn.h"

#include <algorithm>

namespace sluice::client {

// The pieces have not been checked yet. One that is unsound fails when its turn has come.
MemoryTurn::MemoryTurn(io::Loop& loop, Line& line, Tries& tries, std::span<const Target> pieces)
    : loop_(loop), line_(line), tries_(tries) {
  for (const Target& piece : pieces) {
    const Dims& count = piece.box.count;
    if (std::ranges::count(count, 0) > 0) continue;
    std::uint64_t packed = SizeOf(piece.dtype);
    const auto first = reinterpret_cast<std::uintptr_t>(piece.data);
    Span& span = spans_.emplace_back(first, first + packed);
    for (std::size_t axis = count.size(); axis-- > 0; packed *= count[axis]) {
      const std::int64_t stride =
          axis < piece.strides.size() ? piece.strides[axis] : static_cast<std::int64_t>(packed);
      (stride < 0 ? span.first : span.second) += (count[axis] - 1) * stride;
    }
  }
  std::ranges::sort(spans_);
  place_ = line_.insert(line_.end(), this);
}

MemoryTurn::~MemoryTurn() {
  line_.erase(place_);
  for (auto& wake : waiters_) {
    io::Survive([&] { loop_.Post([wake = std::move(wake)] { wake(true); }); });
  }
}

// It looks again now and then, to be spared its timeout while the oldest get moves bytes.
io::Coroutine<bool> MemoryTurn::Await() {
  while (MemoryTurn* const older = NewestInTheWay()) {
    tries_.Follow(line_.front()->tries_.errand());
    io::Signal<bool> changed;
    older->waiters_.emplace_back(changed.Setter());
    loop_.After(5s, [wake = changed.Setter()] { wake(false); });
    co_await changed;
  }
  co_return true;
}

MemoryTurn* MemoryTurn::NewestInTheWay() const {
  const auto older = std::find_if(std::reverse_iterator(place_), line_.rend(),
                                  [this](const MemoryTurn* other) { return Overlaps(*other); });
  return older != line_.rend() ? *older : nullptr;
}

bool MemoryTurn::Overlaps(const MemoryTurn& other) const {
  auto theirs = other.spans_.begin();
  for (auto mine = spans_.begin(); mine != spans_.end() && theirs != other.spans_.end();) {
    if (mine->first < theirs->second && theirs->first < mine->second) return true;
    ++(mine->second <= theirs->first ? mine : theirs);
  }
  return false;
}

}  // namespace sluice::client
