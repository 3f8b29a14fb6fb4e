#include "migration/v2/core/admission/waits.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "migration/v2/core/admission/claims.h"
#include "migration/v2/core/admission/line.h"
#include "migration/v2/core/admission/room.h"
#include "migration/v2/core/budget/metadata_room.h"
#include "migration/v2/core/streams/order.h"

namespace sluice::migration::v2 {
namespace {

constexpr std::size_t kListedStreams = 3;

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

}  // namespace

std::string Waits::Why(const Buffer& buffer) {
  const Step oldest = state_.streams.at(buffer.stream).live.begin()->first;
  if (buffer.short_of && oldest == buffer.step) {
    return "the ledger is full; release other steps, or raise the nodes' --memory";
  }
  if (OverQueueLimit(state_, buffer)) {
    return fmt::format("the queue limit of {} is reached; step {} must be released first",
                       buffer.declaration().queue_limit, oldest);
  }
  if (buffer.short_of || (oldest != buffer.step && !HasMetadataRoomToFill(state_, buffer))) {
    return fmt::format("the ledger is full; step {} must be released first", oldest);
  }
  if (oldest == buffer.step && !IsDue(state_, buffer)) {
    return "later steps fill memory, and the rest is kept for the step that a reader opens";
  }
  const std::int64_t need = ReservationFor(state_, buffer);
  const std::int64_t free = std::max<std::int64_t>(FreeRoom(state_).safe, 0);
  std::string why =
      fmt::format("it needs {} of memory and {} is free{}", FormatSize(need), FormatSize(free),
                  need <= free ? ", but kept for steps that come first" : "");
  if (oldest != buffer.step) why += fmt::format("; the oldest unreleased step is {}", oldest);
  if (!holders_) holders_ = HoldersOfMemory(state_);
  return holders_->empty() ? why : fmt::format("{}; {}", why, *holders_);
}

}  // namespace sluice::migration::v2
