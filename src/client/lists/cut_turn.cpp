#include "client/lists/cut_turn.h"

namespace sluice::client {

CutTurn::CutTurn(io::Loop& loop, Lines& lines, Tries& tries, const Digest& cut, const Digest& step)
    : loop_(loop),
      lines_(lines),
      tries_(tries),
      step_(step),
      line_(lines.try_emplace(cut).first),
      place_(line_->second.insert(line_->second.end(), this)) {}

CutTurn::~CutTurn() {
  std::list<CutTurn*>& line = line_->second;
  const bool was_first = place_ == line.begin();
  line.erase(place_);
  if (line.empty()) {
    lines_.erase(line_);
  } else if (was_first) {
    line.front()->Wake();
  }
}

// It looks again now and then, to be spared its timeout while the tables arrive.
io::Coroutine<std::shared_ptr<KnownCut>> CutTurn::Await() {
  while (!given_ && place_ != line_->second.begin()) {
    tries_.Follow(line_->second.front()->tries_.errand());
    io::Signal<bool> changed;
    wake_ = changed.Setter();
    loop_.After(5s, [wake = wake_] { wake(false); });
    co_await changed;
  }
  co_return given_;
}

// Another step may have the tables that this one has lost.
void CutTurn::Share(const std::shared_ptr<KnownCut>& made) {
  for (CutTurn* other : line_->second) {
    if (other == this || (made->lost && other->step_ != step_)) continue;
    other->given_ = made;
    other->Wake();
  }
}

void CutTurn::Wake() const {
  if (wake_) io::Survive([this] { loop_.Post([wake = wake_] { wake(true); }); });
}

}  // namespace sluice::client
