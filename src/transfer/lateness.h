// Tells which requests of a transfer are late, by how long the others took.
#pragma once

#include <algorithm>

#include "base/basics.h"

namespace sluice::transfer {

class Lateness {
 public:
  void NoteAnswer(Duration took) {
    ++answers_;
    slowest_ = std::max(took, slowest_ - slowest_ / kMemory);
  }
  [[nodiscard]] std::uint32_t answers() const { return answers_; }
  // A request that has waited for longer is better made of another node.
  [[nodiscard]] Duration Patience() const { return kLeastPatience + kTimesSlowest * slowest_; }

 private:
  static constexpr Duration kLeastPatience = 10ms;  // A thread may wait this long for a core.
  static constexpr int kTimesSlowest = 3;
  static constexpr int kMemory = 32;  // in answers

  Duration slowest_{};
  std::uint32_t answers_ = 0;
};

// Keeps the requests that a client repeats for their lateness under 2% of all.
class RepeatAllowance {
 public:
  void NoteRequest() { credit_ = std::min(credit_ + 1, kMostCredit); }
  [[nodiscard]] bool Spend() {
    if (credit_ < kRequestsPerRepeat) return false;
    credit_ -= kRequestsPerRepeat;
    return true;
  }

 private:
  static constexpr int kRequestsPerRepeat = 64;
  static constexpr int kMostCredit = 16 * kRequestsPerRepeat;

  int credit_ = kMostCredit;
};

}  // namespace sluice::transfer
