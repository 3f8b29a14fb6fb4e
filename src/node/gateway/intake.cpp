#include "node/gateway/intake.h"

namespace sluice::node {

// A request takes up to ten times its length once it is decoded.
Intake::Intake(io::Loop& loop, std::uint64_t arena_bytes, LetIn let_in)
    : loop_(loop), most_bytes_(256 * kKiB + arena_bytes / 4096), let_in_(std::move(let_in)) {}

Intake::Room Intake::TryTake(std::uint64_t key, std::size_t bytes) {
  if (held_bytes_ < most_bytes_ && !crowded()) return Take(bytes);
  waiting_.emplace_back(key, bytes);
  return nullptr;
}

Intake::Room Intake::Take(std::size_t bytes) {
  held_bytes_ += bytes;
  return {this, [this, bytes](const void* /*self*/) {
            held_bytes_ -= bytes;
            if (crowded()) loop_.Post(lifetime_.Guard([this] { LetMoreIn(); }));
          }};
}

void Intake::LetMoreIn() {
  while (held_bytes_ < most_bytes_ && crowded()) {
    const auto [key, bytes] = waiting_.front();
    waiting_.pop_front();
    let_in_(key, Take(bytes));
  }
}

}  // namespace sluice::node
