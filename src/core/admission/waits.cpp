#include "core/admission/waits.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/admission/claims.h"
#include "core/admission/line.h"
#include "core/admission/promise.h"
#include "core/admission/room.h"
#include "core/admission/shortfall.h"
#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

constexpr std::size_t kListedStreams = 3;
constexpr std::string_view kLedgerIsFull = "the ledger is full";
constexpr std::string_view kQueueLimit = "the queue limit";

struct Holder {
  std::int64_t bytes = 0;
  std::string_view name;
  const Stream* stream = nullptr;
};

// The largest few, each as `describe` has it, and then the rest together.
template <class Describe>
void List(std::vector<Holder> holders, Describe describe, std::vector<std::string>& parts) {
  std::erase_if(holders, [](const Holder& holder) { return holder.bytes == 0; });
  std::ranges::stable_sort(holders, std::greater(), &Holder::bytes);
  std::int64_t rest = 0;
  for (const Holder& holder : std::views::drop(holders, kListedStreams)) rest += holder.bytes;
  for (const Holder& holder : std::views::take(holders, kListedStreams)) {
    parts.push_back(describe(holder));
  }
  if (rest == 0) return;
  parts.back() +=
      fmt::format(" (and {} for {} more)", FormatSize(rest), holders.size() - kListedStreams);
}

std::string DescribeSteps(const Holder& holder) {
  const Step first = holder.stream->live.begin()->first;
  const Step last = holder.stream->live.rbegin()->first;
  return fmt::format(
      "stream {} holds {} in {}", Quoted(holder.name), FormatSize(holder.bytes),
      first == last ? fmt::format("step {}", first) : fmt::format("steps {} to {}", first, last));
}

std::string DescribeClaim(const Holder& holder) {
  return fmt::format("{} is kept for the next steps of {}", FormatSize(holder.bytes),
                     Quoted(holder.name));
}

std::string HoldersOfMemory(const State& state) {
  const Claims claims(state);
  std::vector<Holder> held;
  std::vector<Holder> kept;
  for (const auto& [name, stream] : state.streams) {
    Holder& holder = held.emplace_back(Holder{0, name, &stream});
    for (const Generation generation : std::views::values(stream.live)) {
      holder.bytes += HeldBy(state.buffers.at(generation));
    }
    kept.push_back({claims.KeptFor(stream), name, &stream});
  }
  std::vector<std::string> parts;
  List(std::move(held), DescribeSteps, parts);
  List(std::move(kept), DescribeClaim, parts);
  const auto out = std::ranges::count_if(
      state.nodes, [](const Node& node) { return !node.removed && !TakesPuts(node.state()); });
  if (out > 0) parts.push_back(fmt::format("nodes that are down or leaving: {}", out));
  return fmt::format("{}", fmt::join(parts, ", "));
}

// With its part of a declaration that it shares.
std::int64_t RecordsOf(const State& state, const Buffer& buffer) {
  const Interned<Declaration>& declared = state.declarations.at(buffer.declared);
  return static_cast<std::int64_t>(buffer.metadata_bytes + buffer.puts_metadata +
                                   buffer.promised_metadata +
                                   declared.metadata_bytes / declared.references);
}

}  // namespace

std::string WhyLedgerIsFull(const State& state) {
  const auto held = [&](const auto& stream) {
    return NextStepAwaitsMetadata(state, stream.first, stream.second);
  };
  if (!NewStreamsAwaitMetadata(state) && std::ranges::none_of(state.streams, held)) return "";
  std::vector<Holder> holders;
  for (const auto& [name, stream] : state.streams) {
    Holder& holder = holders.emplace_back(Holder{0, name, &stream});
    for (const Generation generation : std::views::values(stream.live)) {
      holder.bytes += RecordsOf(state, state.buffers.at(generation));
    }
  }
  std::vector<std::string> parts{fmt::format("{} of its {} are taken",
                                             FormatSize(state.metadata_bytes),
                                             FormatSize(MetadataBudget(state)))};
  List(std::move(holders), DescribeSteps, parts);
  return fmt::format("{}", fmt::join(parts, ", "));
}

bool WaitsForMemory(const BufferStatus& step) {
  const std::string& why = step.waiting_for;
  return !why.empty() && why != kOlderStepWaits && !why.starts_with(kLedgerIsFull) &&
         !why.starts_with(kQueueLimit);
}

const Buffer* Waits::LateStepThatHolds(const Buffer& buffer) {
  const Buffer* late = LateStepAtRisk(state_, buffer);
  if (late == nullptr) return nullptr;
  const auto [holds, unknown] = late_steps_.try_emplace(late->generation);
  if (unknown) holds->second = LateRankComesByItself(state_, *late);
  return holds->second ? late : nullptr;
}

bool Waits::HoldsPuts(const Buffer& buffer) {
  if (buffer.complete()) return false;
  if (!overpromised_) overpromised_ = Overpromised(state_);
  return !buffer.has_room() || *overpromised_ || LateStepThatHolds(buffer) != nullptr;
}

std::string Waits::Why(const Buffer& buffer) {
  if (const Buffer* late = buffer.has_room() ? LateStepThatHolds(buffer) : nullptr) {
    return fmt::format("the free memory is kept for the ranks that have yet to seal step {}",
                       late->step);
  }
  if (buffer.has_room()) {
    return WithHolders(
        fmt::format("it may need {} more memory than is free", FormatSize(-FreeRoom(state_).all)));
  }
  const Step oldest = state_.streams.at(buffer.stream).live.begin()->first;
  if (buffer.short_of && oldest == buffer.step) {
    return fmt::format("{}; release other steps, or raise the nodes' --memory", kLedgerIsFull);
  }
  if (OverQueueLimit(state_, buffer)) {
    return fmt::format("{} of {} is reached; step {} must be released first", kQueueLimit,
                       buffer.declaration().queue_limit, oldest);
  }
  if (buffer.short_of ||
      (oldest != buffer.step && !IsSuspended(buffer) && !HasMetadataRoomToFill(state_, buffer))) {
    return fmt::format("{}; step {} must be released first", kLedgerIsFull, oldest);
  }
  if (oldest == buffer.step && !IsDue(state_, buffer)) {
    return "later steps fill memory, and the rest is kept for the step that a reader opens";
  }
  const bool suspended = IsSuspended(buffer);
  const std::int64_t need =
      suspended ? static_cast<std::int64_t>(RoomToFill(buffer, RoomToResume(state_, buffer)))
                : RoomToAdmit(state_, buffer);
  const Room room = FreeRoom(state_, need);
  const std::int64_t free = std::max<std::int64_t>(suspended ? room.all : room.safe, 0);
  std::string why = fmt::format("it needs {} {} memory and {} is free{}", FormatSize(need),
                                suspended ? "more" : "of", FormatSize(free),
                                need <= free ? ", but kept for steps that come first" : "");
  if (oldest != buffer.step) why += fmt::format("; the oldest unreleased step is {}", oldest);
  return WithHolders(why);
}

std::string Waits::WithHolders(const std::string& why) {
  if (!holders_) holders_ = HoldersOfMemory(state_);
  return holders_->empty() ? why : fmt::format("{}; {}", why, *holders_);
}

}  // namespace sluice::core
