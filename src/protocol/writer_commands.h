// Commands that open and end a stream's writers.
#pragma once

#include <string>

#include "protocol/terms.h"

namespace sluice::core {

enum class Attachment : std::uint8_t { kAttached, kDetached, kClosed };

// On what terms a writer takes a rank that it does not have.
enum class RankClaim : std::uint8_t {
  kOpen,
  kTentative,  // An open of a closed stream. Once it has succeeded, it comes again as kOpen.
  // The rest are from a writer that had the rank, and carry a new `opened_at`. None of them takes
  // it from a live writer, or reopens the stream.
  kIfUnowned,    // It is back from a silence in which the stream may have gone dormant.
  kIfDetached,   // It closes.
  kIfUnwatched,  // It puts, and the writer that has the rank has ended or is lost.
};

struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  Attachment state = Attachment::kAttached;
  std::string host;
  LogIndex opened_at = 0;  // When the writer began to open, which tells the newer of two.
  bool dropped = false;    // It went without ending, and `session` is one that nobody renews.
  RankClaim claim = RankClaim::kOpen;
};

// Undoes the SetWriter of an open that failed, whichever of the two is applied first.
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
  bool if_tentative = false;  // From the leader: does nothing if the open has been confirmed.
};

// From the leader: a writer's lease lapsed, or was heard again. One that is heard takes its rank
// back from a later writer that has detached.
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};

}  // namespace sluice::core
