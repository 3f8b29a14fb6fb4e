// Replies that grow with the ledger take turns here. So a node holds one of them at a time, and
// they have only a part of its control thread, however many callers ask.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "io/coroutine.h"

namespace sluice::node {

class ReplyRoom {
 public:
  // Until it is destroyed, no other long reply is made. It must not outlive the room.
  using Turn = std::shared_ptr<const void>;
  // Takes heap from the arena, for as long as the result is kept.
  using Lend = std::function<std::shared_ptr<const void>(std::size_t bytes)>;

  // `is_clear` says whether clients have taken enough of the earlier replies.
  ReplyRoom(io::Loop& loop, std::function<bool()> is_clear, Lend lend);

  // For a reply that describes about so many steps and streams. A short one needs no turn, and is
  // given null at once.
  [[nodiscard]] io::Coroutine<Turn> Enter(std::size_t lines);

 private:
  void LetNextIn();
  void LookAfter(Duration delay);

  io::Loop& loop_;
  std::function<bool()> is_clear_;
  Lend lend_;
  bool taken_ = false;  // Or resting after a turn.
  std::deque<std::weak_ptr<const io::Signal<bool>>> waiting_;
  std::size_t lent_for_lines_ = 0;
  std::shared_ptr<const void> loan_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
