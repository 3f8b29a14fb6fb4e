// A place in a writer's queue of calls.
//
// They run one at a time, in order. But a put that waits for room may be waiting for an earlier
// step to go, so it lets the puts of earlier steps pass.
#pragma once

#include "client/states/states.h"
#include "io/coroutine.h"

namespace sluice::client {

class Turn {
 public:
  // `put` outlives it.
  Turn(io::Loop& loop, WriterState& writer, PutCall* put = nullptr);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  // It is saving this add of its draft. Null: it is back at its own put.
  void ActFor(const PutCall* add) { place_->acting = add != nullptr ? add : place_->put; }
  // The put that it acts for, and up to `most` in all that wait right behind that in its step.
  [[nodiscard]] std::vector<PutCall*> Line(std::size_t most) const;
  // Lets those end that a batch has saved.
  void WakeSaved() const;

  // For PutCall::ahead_of.
  [[nodiscard]] std::list<Queued>::iterator next() const { return std::next(place_); }

  io::Signal<bool> reached;

 private:
  [[nodiscard]] bool MayPass() const;
  void PassWhenItMay();

  io::Loop& loop_;
  WriterState& writer_;
  std::list<Queued>::iterator place_;
  std::optional<io::Lifetime> watching_;
};

// The call of a bundle of started puts. It keeps its place when it has ended, until they have
// taken theirs.
struct QueuedBundle {
  PutCall call;
  std::optional<Turn> turn{};
};

// Whether the program waits for any of the writer's calls, or has asked after one since last time.
[[nodiscard]] bool TakeAwaited(const WriterState& writer);

}  // namespace sluice::client
