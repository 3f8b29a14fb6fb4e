#include "core/admission/waits.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/admission/deal_pace.h"
#include "core/admission/shortfall.h"
#include "core/budget/line.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/steps/verdicts.h"
#include "core/streams/holders.h"
#include "core/streams/order.h"
#include "core/windows/promise.h"
#include "core/windows/quotas.h"

namespace sluice::core {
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
  const Step first = holder.stream->steps.live.begin()->first;
  const Step last = holder.stream->steps.live.rbegin()->first;
  return fmt::format(
      "stream {} holds {} in {}", Quoted(holder.name), FormatSize(holder.bytes),
      first == last ? fmt::format("step {}", first) : fmt::format("steps {} to {}", first, last));
}

std::string DescribeWindow(const Holder& holder) {
  return fmt::format("{} is kept for the next steps of {}", FormatSize(holder.bytes),
                     Quoted(holder.name));
}

std::string HoldersOfMemory(const State& state, const Grants& grants) {
  std::vector<Holder> held;
  std::vector<Holder> kept;
  for (const auto& [name, stream] : state.streams) {
    held.push_back({HeldBy(state, stream), name, &stream});
    kept.push_back({grants.OwedTo(name), name, &stream});
  }
  std::vector<std::string> parts;
  List(std::move(held), DescribeSteps, parts);
  List(std::move(kept), DescribeWindow, parts);
  if (state.backlog_loan_bytes > 0) {
    parts.push_back(fmt::format("the ledger's records of unread steps take {}",
                                FormatSize(state.backlog_loan_bytes * Members(state))));
  }
  const auto out = std::ranges::count_if(
      state.nodes, [](const Node& node) { return !node.removed && !TakesPuts(node.state()); });
  if (out > 0) parts.push_back(fmt::format("nodes that are down or leaving: {}", out));
  return fmt::format("{}", fmt::join(parts, ", "));
}

// With its part of a declaration that it shares.
std::int64_t RecordsOf(const State& state, const StagedStep& staged) {
  const Interned<Declaration>& declared = state.declarations.at(staged.pooled_as());
  return static_cast<std::int64_t>(staged.metadata.own + staged.metadata.puts +
                                   staged.metadata.promised +
                                   declared.metadata_bytes / declared.references);
}

// A reader that is only slow looks the same, so the put goes on waiting.
std::string AdviceOnOpenSteps(const State& state, const Stream& stream, Step step) {
  const std::uint32_t open = OpenBefore(state, stream, step);
  if (open < FloorSteps(stream)) return "";
  return fmt::format(
      "; if its reader releases nothing until it has this step, declare open_steps of {} or more",
      open + 1);
}

// Whether a backlog stops there, or at the declaration of the next, is a matter of a few bytes.
bool NewestStepAwaitsMetadata(const State& state, const Stream& stream) {
  if (stream.steps.live.size() < 2) return false;
  const StagedStep& newest = state.steps.at(stream.steps.live.rbegin()->second);
  return PutsWait(newest) && (newest.metadata.short_of || !HasMetadataRoomToFill(state, newest));
}

}  // namespace

std::string WhyLedgerIsFull(const State& state) {
  const auto held = [&](const auto& stream) {
    return NextStepAwaitsMetadata(state, stream.first, stream.second) ||
           NewestStepAwaitsMetadata(state, stream.second);
  };
  const bool has_refused = state.refused != Refused::kNothing && !state.steps.empty();
  if (!has_refused && !NewStreamsAwaitMetadata(state) && std::ranges::none_of(state.streams, held))
    return "";
  std::vector<Holder> holders;
  for (const auto& [name, stream] : state.streams) {
    Holder& holder = holders.emplace_back(Holder{0, name, &stream});
    for (const Generation generation : std::views::values(stream.steps.live)) {
      holder.bytes += RecordsOf(state, state.steps.at(generation));
    }
  }
  std::vector<std::string> parts{fmt::format("{} of its {} are taken",
                                             FormatSize(state.metadata_bytes),
                                             FormatSize(MetadataBudget(state)))};
  List(std::move(holders), DescribeSteps, parts);
  return fmt::format("{}", fmt::join(parts, ", "));
}

Waits Waits::Roughly(const State& state, std::string holders) {
  Waits waits(state);
  waits.is_rough_ = true;
  waits.holders_ = std::move(holders);
  return waits;
}

Wait Waits::Of(const StagedStep& staged) {
  if (!PutsWait(staged)) {
    if (!overpromised_) overpromised_ = Overpromised(state_);
    if (staged.complete() || !*overpromised_) return {};
    return {WaitCause::kMemory, WithHolders(fmt::format("it may need {} more memory than is free",
                                                        FormatSize(-FreeRoom(state_).all)))};
  }
  const Step oldest = state_.streams.at(staged.stream).steps.live.begin()->first;
  if (staged.metadata.short_of && oldest == staged.step) {
    return {WaitCause::kLedger,
            "the ledger is full; release other steps, or raise the nodes' --memory"};
  }
  if (OverQueueLimit(state_, staged)) {
    const auto counts = [&](const auto& live) {
      return CountsInQueue(state_.steps.at(live.second));
    };
    const Step first =
        std::ranges::find_if(state_.streams.at(staged.stream).steps.live, counts)->first;
    return {WaitCause::kQueueLimit,
            fmt::format("the queue limit of {} is reached; step {} must be released first",
                        staged.declaration().queue_limit, first)};
  }
  if (staged.metadata.short_of ||
      (!ComesFirst(state_, state_.streams.at(staged.stream), staged.step) &&
       oldest != staged.step && !staged.suspended() && !HasMetadataRoomToFill(state_, staged))) {
    return {WaitCause::kLedger,
            fmt::format("the ledger is full; step {} must be released first{}", oldest,
                        AdviceOnOpenSteps(state_, state_.streams.at(staged.stream), staged.step))};
  }
  return ForMemory(staged);
}

WaitCause Waits::CauseFor(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  const auto place = stream.steps.unfinished.find(staged.step);
  if (place != stream.steps.unfinished.begin() &&
      PutsWait(*state.FindLive(stream, *std::prev(place)))) {
    return WaitCause::kOlderStep;
  }
  Waits waits = Roughly(state, "");
  waits.is_rough_ = HasManyStreams(state) || !MemoryCapOf(state, staged.stream);
  return waits.Of(staged).cause;
}

Wait Waits::ForMemory(const StagedStep& staged) {
  const Stream& stream = state_.streams.at(staged.stream);
  const Step oldest = stream.steps.live.begin()->first;
  const bool due = IsDue(state_, staged);
  const bool suspended = staged.suspended();
  std::int64_t need =
      suspended ? static_cast<std::int64_t>(RoomToFill(staged, RoomToResume(state_, staged)))
                : RoomToAdmit(state_, staged);
  std::string why =
      fmt::format("it needs {} {} memory", FormatSize(need), suspended ? "more" : "of");
  if (!is_rough_ && grants().AwaitsDeclaredWindow(staged)) {
    need *= stream.room.open_steps;
    why = fmt::format("its window of {} steps needs {} of memory", stream.room.open_steps,
                      FormatSize(need));
  }
  const std::string behind =
      oldest != staged.step ? fmt::format("; the oldest unreleased step is {}", oldest) : "";
  std::string advice = AdviceOnOpenSteps(state_, stream, staged.step);
  if (const auto quota = suspended ? std::nullopt : QuotaThatHolds(staged, need)) {
    if (advice.empty() && stream.room.open_steps == 0 && RunsAhead(state_, staged)) {
      advice = "; if the ranks that an earlier step lacks wait for this put, declare open_steps";
    }
    return {WaitCause::kQuota,
            fmt::format("{}, and the quota of {} has too little left of its {}{}{}", why,
                        Quoted(*quota), FormatSize(*state_.quotas.at(*quota).memory_bytes), behind,
                        advice)};
  }
  if (oldest == staged.step && !due) {
    return {WaitCause::kMemory,
            "later steps fill memory, and the rest is kept for the step that a reader opens"};
  }
  const Room room = FreeRoom(state_);
  const std::int64_t free = std::max<std::int64_t>(suspended || due ? room.all : room.safe, 0);
  why =
      WithHolders(fmt::format("{} and {} is free{}{}", why, FormatSize(free),
                              need <= free ? ", but kept for steps that come first" : "", behind));
  if (due && !suspended && stream.room.granted_bytes == 0 && stream.history.freed_steps == 0 &&
      state_.steps.size() > stream.steps.live.size()) {
    why +=
        "; no room was kept for this new stream: declare its first step before a backlog "
        "grows, or cap the backlog with `sluice quota`";
  }
  if (const auto first = stream.room.in_line.value;
      first && *first != staged.generation && state_.steps.at(*first).contents.puts.empty()) {
    why += fmt::format("; step {} comes first, so abort that if it will not be put",
                       state_.steps.at(*first).step);
  }
  return {WaitCause::kMemory, why + advice};
}

std::optional<Error> Waits::WhatToDeclare(const StagedStep& staged) {
  const Stream& stream = state_.streams.at(staged.stream);
  if (stream.room.in_line.value != staged.generation) return {};
  if (!staged.room.reservation && MemoryCapOf(state_, staged.stream)) {
    const Status fits = CheckWindowFits(state_, staged.stream, staged.step, staged.declaration());
    if (!fits) return fits.error();
  }
  const std::uint32_t open = OpenBefore(state_, stream, staged.step);
  if (open < std::max(stream.room.open_steps, 2U) || staged.suspended() ||
      !HasMetadataRoomToFill(state_, staged))
    return {};
  const std::int64_t need = RoomToAdmit(state_, staged);
  const auto may_spill = [&](const Node& node) {
    return TakesPuts(node.state()) && node.info.flash_bytes > 0 &&
           HasFlashFor(node, need / Members(state_));
  };
  const bool would_fit = stream.room.open_steps > 0
                             ? (open + 1) * need <= TotalRoom(state_) &&
                                   grants().QuotaThatHolds(staged, need) == nullptr
                             : need <= grants().OwedTo(staged.stream);
  const auto may_leave = [&](const StagedStep& other) {
    return other.MayLeaveMemory() && HeldBy(state_, other) > 0;
  };
  if (!would_fit || (std::ranges::any_of(state_.nodes, may_spill) &&
                     std::ranges::any_of(std::views::values(state_.steps), may_leave))) {
    return {};
  }
  return Error{Code::kBackpressure,
               WithHolders(fmt::format(
                   "{} has no room: a reader keeps {} steps open, which is more than was foreseen. "
                   "Declare open_steps of {} or more, so that backlogs leave the stream that room",
                   staged.Name(), open, open + 1))};
}

std::optional<std::string> Waits::QuotaThatHolds(const StagedStep& staged, std::int64_t need) {
  if (!is_rough_) {
    const std::string* const quota = grants().QuotaThatHolds(staged, need);
    return quota != nullptr ? std::optional(*quota) : std::nullopt;
  }
  const auto cap = MemoryCapOf(state_, staged.stream);
  if (!cap || need > FreeRoom(state_).safe) return std::nullopt;
  return std::string(cap->first);
}

const std::string& Waits::Holders() {
  return holders_ ? *holders_ : holders_.emplace(HoldersOfMemory(state_, grants()));
}

std::string Waits::WithHolders(const std::string& why) {
  return Holders().empty() ? why : fmt::format("{}; {}", why, Holders());
}

Error WhyUnfinished(const State& state, const StagedStep& staged, Waits& waits) {
  if (staged.has_room() || IsOverdue(staged)) {
    return WhyUnsealed(state, staged);
  }
  return {Code::kNotYet,
          fmt::format("{} is waiting for room: {}", staged.Name(), waits.Of(staged).words)};
}

}  // namespace sluice::core
