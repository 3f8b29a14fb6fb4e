#include "node/gateway/forerunner.h"

#include <algorithm>

#include "core/cluster/room.h"
#include "core/streams/roster.h"

namespace sluice::node {
namespace {

// Most ranks of a larger step come after its declaration anyway.
constexpr std::uint32_t kMostGuessingRanks = 16;
constexpr std::uint64_t kMostGuessedBytes = 128 * kKiB;
// Nothing is reserved for such parcels yet, so they must be far from taking another step's room.
constexpr std::int64_t kLeastRoomToGuess = 16 * kMostGuessedBytes;
constexpr std::uint32_t kLongestPause = 4096;
constexpr Duration kLookPeriod = 1s;

}  // namespace

const core::StagedStep* Forerunner::PrecedentFor(const core::Stream& stream,
                                                 const wire::Begin& begin) const {
  const Step end = stream.End();
  if (end == 0 || begin.declare.step < end || !begin.declare.declaration) return nullptr;
  const core::StagedStep* last = state_.FindLive(stream, end - 1);
  if (last == nullptr) last = state_.FindRemembered(stream, end - 1);
  if (last == nullptr || !last->complete() || !last->catalog.present() ||
      last->declared != begin.declare.declaration->digest) {
    return nullptr;
  }
  const Declaration& declaration = last->declaration();
  const bool queues =
      declaration.queue_limit != 0 && stream.steps.live.size() >= declaration.queue_limit;
  const bool is_small =
      declaration.participants <= kMostGuessingRanks && last->expected_bytes <= kMostGuessedBytes;
  return is_small && !queues ? last : nullptr;
}

std::optional<Destination> Forerunner::Guess(const wire::Begin& begin) {
  const core::Stream* stream = state_.FindStream(begin.stream);
  const core::StagedStep* last = stream != nullptr ? PrecedentFor(*stream, begin) : nullptr;
  if (last == nullptr || begin.epoch != stream->epoch() || stream->closed() ||
      begin.author.tenure == 0 || core::LacksLease(*stream, begin.participant) ||
      core::FreeRoom(state_).safe < kLeastRoomToGuess) {
    return std::nullopt;
  }
  if (pause_left_ > 0) {
    --pause_left_;
    return std::nullopt;
  }
  Destination guess = DestinationIn(*last, begin.participant);
  guess.generation = state_.next_generation();
  return guess;
}

void Forerunner::NoteOutcome(bool committed) {
  pause_ = committed ? pause_ * 3 / 4 : std::min(4 * pause_ + 1, kLongestPause);
  if (!committed) pause_left_ = pause_;
}

void Forerunner::Tick() {
  if (!looks_.Due(self_.loop.Now(), kLookPeriod) || state_.FindNode(self_.receipt()) == nullptr)
    return;
  const Generation next = state_.next_generation();
  const std::vector<store::HeldFragment> held = store_.Inventory(next);
  // What is on flash is no parcel of this history's.
  if (held.empty() || std::ranges::any_of(held, &store::HeldFragment::on_flash)) return;
  if (std::exchange(held_at_last_look_, next) == next) {
    proposer_.Propose(core::StepCommand{next, core::Fence{held.front().id.put}});
  }
}

}  // namespace sluice::node
