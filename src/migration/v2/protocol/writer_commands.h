// Commands that open and end a stream's writers.
#pragma once

#include <string>

#include "migration/v2/protocol/terms.h"

namespace sluice::migration::v2 {

enum class Attachment : std::uint8_t { kAttached, kDetached, kClosed };

struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  Attachment state = Attachment::kAttached;
  std::string host;
  LogIndex opened_at = 0;  // When the writer began to open, which tells the newer of two.
  bool dropped = false;    // It went without ending, and `session` is one that nobody renews.
};

// Undoes the SetWriter of an open that failed, whichever of the two is applied first.
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
};

// From the leader: a writer's lease lapsed, or was heard again.
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};

}  // namespace sluice::migration::v2
