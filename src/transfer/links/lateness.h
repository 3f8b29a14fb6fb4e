// Tells which requests of a transfer are late, by how long the others took.
#pragma once

#include <algorithm>
#include <optional>

#include "io/loop.h"

namespace sluice::transfer {

class LateWatch {
 public:
  // Deals with the requests that were made by the cutoff. Returns when the oldest of the later ones
  // was made, the present time if there are only earlier ones, and nothing to end the watch.
  using Review = std::function<std::optional<Instant>(Instant cutoff)>;

  LateWatch(io::Loop& loop, Review review) : loop_(loop), review_(std::move(review)) {}

  // Does nothing if it is watching already.
  void Start();
  void NoteAnswer(Duration took) {
    ++answers_;
    slowest_ = std::max(took, slowest_ - slowest_ / kMemory);
  }
  [[nodiscard]] std::uint32_t answers() const { return answers_; }

 private:
  static constexpr Duration kLeastPatience = 10ms;  // A thread may wait this long for a core.
  static constexpr int kTimesSlowest = 3;
  static constexpr int kMemory = 32;  // in answers

  // A request that has waited for longer is better made of another node.
  [[nodiscard]] Duration Patience() const { return kLeastPatience + kTimesSlowest * slowest_; }
  void Arm(std::optional<Instant> oldest);

  io::Loop& loop_;
  Review review_;
  bool watching_ = false;
  Duration slowest_{};
  std::uint32_t answers_ = 0;
  io::Lifetime lifetime_;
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
