#include "client/lists/memory_turn.h"

#include <algorithm>
#include <mutex>

namespace sluice::client {
namespace {

struct ProcessLine {
  std::mutex mutex;
  MemoryTurn::Line turns;
};

// Never destroyed, since gets may run while the process exits.
ProcessLine& LineOfProcess() {
  static auto* const line = new ProcessLine;
  return *line;
}

}  // namespace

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
  Line places(2, this);  // Nothing may throw once it is in a line.
  ProcessLine& all = LineOfProcess();
  const std::lock_guard lock(all.mutex);
  line_.splice(line_.end(), places, place_ = places.begin());
  all.turns.splice(all.turns.end(), places, place_in_process_ = places.begin());
}

MemoryTurn::~MemoryTurn() {
  line_.erase(place_);
  {
    const std::lock_guard lock(LineOfProcess().mutex);
    LineOfProcess().turns.erase(place_in_process_);
  }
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
  while (IsBehindAnotherClient()) {
    auto moment = io::Sleep(loop_, 1ms);
    co_await moment;
  }
  co_return true;
}

bool MemoryTurn::IsBehindAnotherClient() const {
  ProcessLine& all = LineOfProcess();
  const std::lock_guard lock(all.mutex);
  return std::any_of(all.turns.begin(), place_in_process_, [this](const MemoryTurn* older) {
    return &older->line_ != &line_ && older->process_ == process_ && Overlaps(*older);
  });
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
