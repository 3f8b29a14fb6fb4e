#include "core/windows/grants.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <tuple>

#include "core/streams/order.h"
#include "core/windows/promise.h"
#include "core/windows/quotas.h"

namespace sluice::core {
namespace {

// Its readers can do without it for now, since a window's worth of steps comes before it.
bool ExtendsBacklog(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  const auto beyond =
      std::ranges::next(stream.steps.live.begin(), WindowSteps(stream), stream.steps.live.end());
  return beyond != stream.steps.live.end() && beyond->first <= staged.step &&
         !IsDue(state, staged) && !FollowsOpenSteps(state, stream, staged.step);
}

// Its readers are at most three steps behind.
bool IsInUsualLag(const Stream& stream, Step step) {
  const auto beyond = std::ranges::next(stream.steps.live.begin(), 4, stream.steps.live.end());
  return beyond == stream.steps.live.end() || step < beyond->first;
}

// A gap is part of it only once the stream has shown that it fills its gaps.
bool IsFloor(const Stream& stream, const Window::Part& part) {
  if (part.for_gap) return stream.disk.out_of_order_at != 0;
  return part.precedence <= Precedence::kFirst || part.precedence == Precedence::kDeclared;
}

// To the steps that come after a window's worth of unfinished ones.
std::int64_t PromisedFarAhead(const State& state, const Stream& stream) {
  std::uint64_t promised = 0;
  for (const Step step : std::views::drop(stream.steps.unfinished, WindowSteps(stream))) {
    promised += state.FindLive(stream, step)->room.promised_bytes;
  }
  return static_cast<std::int64_t>(promised);
}

}  // namespace

Grants::Grants(const State& state)
    : state_(state),
      empty_(EmptyLiveRoom(state)),
      free_(FreeRoom(state)),
      for_repair_(BytesToBringOver(state)) {
  empty_.safe = TotalRoom(state);
  holders_.reserve(state.streams.size());
  for (const auto& [name, stream] : state.streams) holders_.push_back({name, &stream, {}});
  FindCaps();
  FindWindows();
  for (Holder& holder : holders_) {
    Add(holder, &Sums::headroom, holder.window.headroom);
    loans_ += holder.window.loan;
    largest_loans_ += holder.window.largest_loan;
  }
  std::vector<Request> requests = RequestsInOrder();
  Allow(requests);
  SumLeanNeeds();
  // Streams take turns with what does not fit beside a step of each.
  const auto lent = static_cast<std::int64_t>(state.lent_bytes() * Members(state));
  loans_ = std::clamp<std::int64_t>(empty_.all - all_.floors - lent, 0, loans_);
  Grant(requests);
  Check(0 <= all_.kept && all_.kept <= all_.owed && all_.owed <= all_.allowed,
        "no window is granted more than it is allowed");
}

void Grants::FindCaps() {
  const std::vector<std::string_view> unknown = StreamsOfUnknownSize(state_);
  all_.unknown = std::ssize(unknown);
  if (state_.quotas.empty()) return;
  const Prices prices(state_);
  for (const auto& [pattern, quota] : state_.quotas) {
    if (!quota.memory_bytes) continue;
    Cap& cap = caps_.emplace_back(Cap{&pattern, static_cast<std::int64_t>(*quota.memory_bytes)});
    cap.borrowed = static_cast<std::int64_t>(BorrowedForRecords(state_, pattern));
    cap.sums.unknown = std::ranges::count_if(
        unknown, [&](std::string_view name) { return Matches(*cap.pattern, name); });
    for (Holder& holder : std::views::drop(holders_, PlaceOf(StemOf(pattern)))) {
      if (!Matches(pattern, holder.name)) break;
      holder.caps.push_back(caps_.size() - 1);
      const Stream& stream = *holder.stream;
      cap.held += HeldBy(state_, stream);
      const Load newest{stream.newest.expected_bytes, NextStepOf(stream).puts};
      cap.bytes = std::max(cap.bytes, prices.CapFor(stream, newest, *quota.memory_bytes));
    }
  }
}

// Floors do without their margins where all of them then fit, in the cluster or under a cap. New
// streams take only the margin for a second loss.
void Grants::FindWindows() {
  struct Floors {
    std::int64_t bytes = 0;
    std::int64_t lean = 0;
  };
  const Windows windows(state_);
  const auto window_of = [&](const Holder& holder, Margins margins) {
    std::int64_t lowest = kNoCap;
    for (const std::size_t cap : holder.caps) lowest = std::min(lowest, caps_[cap].bytes);
    return windows.Of(*holder.stream, lowest, margins);
  };
  const bool host_is_lost = LiveDomains(state_) < StayingDomains(state_);
  Floors all;
  std::vector<Floors> capped(caps_.size());
  for (Holder& holder : holders_) {
    const Window& window = holder.window = window_of(holder, Margins::kStay);
    holder.is_new = IsNewcomer(state_, *holder.stream);
    if (window.ended || window.abandoned || (holder.is_new && !host_is_lost)) continue;
    const auto add_to = [&](Floors& floors) {
      const std::int64_t bytes = FloorSteps(*holder.stream) * window.step_bytes;
      floors = {floors.bytes + bytes, floors.lean + bytes - window.margin};
    };
    add_to(all);
    for (const std::size_t cap : holder.caps) add_to(capped[cap]);
  }
  const auto tight_under = [&](std::size_t cap) {
    return capped[cap].bytes > caps_[cap].bytes && capped[cap].lean <= caps_[cap].bytes;
  };
  const bool tight = all.bytes > empty_.all - SlackBeside(all.bytes) && all.lean <= empty_.wide;
  for (Holder& holder : holders_) {
    if (holder.window.margin > 0 && (tight || std::ranges::any_of(holder.caps, tight_under)))
      holder.window = window_of(holder, Margins::kYield);
  }
}

// Among equals the stream with the oldest step comes first, and those with no step last. So streams
// take turns if memory does not hold a step of each. Beyond that step, what is granted stays so.
// What ended streams have left is no reason for turns, and so comes after the first steps of
// others.
std::vector<Grants::Request> Grants::RequestsInOrder() {
  std::vector<Request> requests;
  for (Holder& holder : holders_) {
    std::int64_t before = 0;
    for (const Window::Part& part : holder.window.parts) {
      const bool granted = std::cmp_less(before, holder.stream->room.granted_bytes);
      requests.push_back({&holder, part, before / holder.window.step_bytes, granted});
      before += part.bytes;
    }
  }
  std::ranges::stable_sort(requests, {}, [](const Request& request) {
    const Window& window = request.holder->window;
    const Precedence precedence = request.part.precedence;
    return std::tuple(precedence, precedence == Precedence::kRemembered ? request.place : 0,
                      window.ended, precedence != Precedence::kFirst && !request.granted,
                      !window.first_step, window.first_step);
  });
  return requests;
}

// Drops the requests that an empty cluster could not meet.
void Grants::Allow(std::vector<Request>& requests) {
  const std::int64_t total = empty_.safe;
  std::int64_t without_remembered = 0;
  const auto most_with = [&](const Holder& holder, const Window::Part& part) {
    const std::int64_t all = empty_.all - SlackBeside(all_.allowed - holder.sums.allowed);
    if (IsFloor(*holder.stream, part) || part.for_gap) return all;
    // One look at a whole backlog, as xarray takes, must not shut all others out for good.
    if (part.precedence == Precedence::kRemembered) return (without_remembered + total) / 2;
    const Window::Part& first = holder.window.parts.front();
    const Window::Part own = first.precedence <= Precedence::kFirst ? first : Window::Part{};
    // The reserve is not for steps that would not fit beside it if every other stream had only one.
    if (part.needed &&
        (part.precedence == Precedence::kNeeded || part.precedence == Precedence::kThird)) {
      const std::int64_t steps = holder.sums.allowed - holder.sums.owed_to_gaps + part.bytes;
      return firsts_.filled - own.filled + steps <= total ? all : 0;
    }
    std::int64_t most = total + GapInReserve(holder);
    // Others' first steps may have the reserve when they come.
    if (part.needed || FirstsNeedReserve()) most += firsts_.empty() - own.empty();
    // A stream of unknown size is taken to be like this one, and its first step comes before.
    if (all_.unknown > 0 && !part.needed) most -= holder.window.step_bytes;
    return std::min(all, most);
  };

  // While only a backlog's releases could let a step in, it is no use to shrink windows for it.
  // But a size that its stream has had stays in its floor, or newcomers would wear that down.
  std::int64_t beside_backlogs = free_.all;
  for (const Holder& holder : holders_) {
    if (holder.window.ended) continue;
    beside_backlogs += holder.window.filled + PromisedFarAhead(state_, *holder.stream);
  }
  const auto awaits_backlog = [&](const Request& request) {
    const Stream& stream = *request.holder->stream;
    return stream.newest.expected_bytes > stream.room.largest.bytes &&
           request.holder->window.oldest_waits && request.place == 0 &&
           all_.allowed + request.part.bytes > beside_backlogs && request.part.filled == 0 &&
           !request.granted;
  };

  std::vector<Request> allowed;
  for (Request& request : requests) {
    Holder& holder = *request.holder;
    Window::Part& part = request.part;
    const auto over = [&](std::size_t cap) {
      return caps_[cap].sums.allowed + part.bytes > caps_[cap].bytes;
    };
    holder.cut_short = holder.cut_short || all_.allowed + part.bytes > most_with(holder, part) ||
                       awaits_backlog(request) || std::ranges::any_of(holder.caps, over);
    if (holder.cut_short) continue;

    if (holder.window.ended) beside_backlogs += part.filled;
    if (!holder.window.ended && IsFloor(*holder.stream, part))
      Add(holder, &Sums::floors, part.bytes);
    Add(holder, &Sums::allowed, part.bytes);
    Add(holder, &Sums::owed, part.empty());
    if (part.for_gap) Add(holder, &Sums::owed_to_gaps, part.empty());
    if (part.precedence <= Precedence::kFirst) {
      firsts_.bytes += part.bytes;
      firsts_.filled += part.filled;
    }
    if (part.precedence != Precedence::kRemembered) without_remembered = all_.allowed;
    part.needed = part.needed || all_.allowed > total;
    allowed.push_back(request);
  }
  requests = std::move(allowed);
}

// First what each stream had been granted, as far as that is still free, and then whole new parts.
void Grants::Grant(std::vector<Request>& requests) {
  auto backlogs = static_cast<std::int64_t>(state_.promised_bytes);
  for (const Node& node : state_.nodes) backlogs += static_cast<std::int64_t>(node.resident_bytes);
  for (const Holder& holder : holders_) backlogs -= holder.window.filled;
  const auto left_for = [&](const Request& request, bool is_new) {
    const Holder& holder = *request.holder;
    std::int64_t left =
        free_.all - (request.part.precedence <= Precedence::kFirst ? 0 : for_repair_);
    if (is_new) left -= SlackBeside(all_.kept - holder.sums.kept);
    if (is_new && !request.part.needed) {
      // What backlogs have left for streams of unknown size is not for second steps.
      const std::int64_t for_unknown = std::min(all_.unknown * holder.window.step_bytes, backlogs);
      left = std::min(left, free_.for_windows + GapInReserve(holder) - for_unknown - loans_);
    }
    if (is_new && request.part.needed && !IsForRunningFloor(request))
      left -= std::max<std::int64_t>(loans_ - holder.window.loan, 0);
    left -= all_.kept;
    for (const std::size_t place : request.holder->caps) {
      const Cap& cap = caps_[place];
      left = std::min(left, cap.bytes - cap.held - cap.sums.kept);
    }
    return left;
  };
  const auto keep = [&](Request& request, std::int64_t bytes) {
    request.kept += bytes;
    Add(*request.holder, &Sums::kept, bytes);
    if (IsFloor(*request.holder->stream, request.part)) {
      Add(*request.holder, &Sums::kept_for_floors, bytes);
    }
  };
  std::erase_if(requests, [](const Request& request) { return request.holder->window.abandoned; });
  for (const bool only_firm : {true, false}) {
    for (Request& request : requests) {
      const Holder& holder = *request.holder;
      auto had = static_cast<std::int64_t>(holder.stream->room.granted_bytes);
      if (only_firm) had = std::min(had, holder.window.firm_bytes);
      const std::int64_t bytes =
          std::min({had - holder.window.filled - holder.sums.kept,
                    request.part.empty() - request.kept, left_for(request, false)});
      if (bytes > 0) keep(request, bytes);
    }
  }
  for (Holder& holder : holders_) holder.cut_short = false;
  std::ranges::stable_partition(requests, IsForRunningFloor);
  for (Request& request : requests) {
    const std::int64_t lacking = request.part.empty() - request.kept;
    bool& cut_short = request.holder->cut_short;
    cut_short = cut_short || (lacking > 0 && lacking > left_for(request, true));
    if (!cut_short) keep(request, lacking);
    if (cut_short && IsForRunningFloor(request)) Add(*request.holder, &Sums::floors_lack, lacking);
  }
  for (Holder& holder : holders_) {
    const std::int64_t firm = holder.window.firm_bytes - holder.window.filled;
    Add(holder, &Sums::firm, std::clamp<std::int64_t>(firm, 0, holder.sums.kept));
    // What its steps have passed on to a gap that may never be filled still counts for its floor.
    for (const Window::Part& part : holder.window.parts) {
      if (!part.for_gap || IsFloor(*holder.stream, part)) continue;
      const std::int64_t of_lack = std::min(part.filled, holder.sums.floors_lack);
      Add(holder, &Sums::floors_lack, -of_lack);
      Add(holder, &Sums::kept_for_floors,
          -std::min(part.filled - of_lack, holder.sums.kept_for_floors));
    }
    const std::int64_t lack = holder.sums.floors_lack;
    const std::int64_t margin = std::min(holder.window.margin, holder.sums.kept_for_floors + lack);
    Add(holder, &Sums::margins_owed, margin);
    Add(holder, &Sums::margins_kept, std::max<std::int64_t>(margin - lack, 0));
  }
}

void Grants::SumLeanNeeds() {
  for (Holder& holder : holders_) {
    const Window& window = holder.window;
    if (holder.sums.floors == 0 || window.abandoned) continue;
    Add(holder, &Sums::least, window.least);
    Add(holder, &Sums::least_empty, std::max<std::int64_t>(window.least - window.filled, 0));
    Add(holder, &Sums::usual, window.usual);
    Add(holder, &Sums::usual_empty, std::max<std::int64_t>(window.usual - window.filled, 0));
  }
}

bool Grants::IsForRunningFloor(const Request& request) {
  return !request.holder->is_new && IsFloor(*request.holder->stream, request.part);
}

void Grants::Add(Holder& holder, std::int64_t Sums::*sum, std::int64_t bytes) {
  holder.sums.*sum += bytes;
  all_.*sum += bytes;
  for (const std::size_t cap : holder.caps) caps_[cap].sums.*sum += bytes;
}

std::size_t Grants::PlaceOf(std::string_view stream) const {
  return std::ranges::lower_bound(holders_, stream, {}, &Holder::name) - holders_.begin();
}

const Grants::Holder& Grants::HolderOf(const StagedStep& staged) const {
  return holders_.at(PlaceOf(staged.stream));
}

// Guesses do not lapse while writers live, so they must not add up to all of memory.
Grants::Guesses Grants::GuessesFor(const StagedStep& staged, std::int64_t need, const Sums& sums,
                                   std::int64_t loans, std::int64_t room) const {
  const Holder& holder = HolderOf(staged);
  const std::int64_t most = IsInUsualLag(*holder.stream, staged.step) ? 0 : room / 2;
  const std::int64_t larger = sums.headroom - holder.sums.headroom + loans;
  const std::int64_t left = sums.floors + larger <= room ? larger : std::min(larger, most);
  return {left, std::min(std::max(most - left / 2, need), sums.unknown * need)};
}

std::int64_t Grants::ForLargestSteps(const StagedStep& staged, const Sums& sums,
                                     std::int64_t room) const {
  const Holder& holder = HolderOf(staged);
  if (sums.least > room || IsNeeded(state_, *holder.stream, staged.step)) return 0;
  return sums.least_empty - holder.sums.least_empty;
}

// Steps fill nodes unevenly, so they take a little more of the room than their bytes. If the whole
// reserve were given away, that would come out of other streams' grants.
std::int64_t Grants::SlackBeside(std::int64_t others) const {
  return std::clamp<std::int64_t>((empty_.all - empty_.safe) / 8, 0, others);
}

// A step that fills a gap will be its stream's oldest, and so may have the reserve for a lost host.
// But other streams' oldest steps may want that too.
std::int64_t Grants::GapInReserve(const Holder& holder) const {
  const std::int64_t others = firsts_.bytes - holder.window.step_bytes;
  return std::clamp<std::int64_t>(empty_.all - empty_.safe - others, 0, holder.sums.owed_to_gaps);
}

// The part of its own stream's window that is for a step which comes before it.
std::int64_t Grants::KeptFromStep(const StagedStep& staged) const {
  const Holder& holder = HolderOf(staged);
  if (holder.sums.owed_to_gaps == 0 || IsDue(state_, staged)) return 0;
  // Readers have all earlier steps open. If they wait for this one, or steps have always come in
  // order, the gap is only in the numbers.
  const bool passed = !staged.opens.pins.empty() || holder.stream->disk.out_of_order_at == 0;
  if (passed && FollowsOpenSteps(state_, *holder.stream, staged.step)) return 0;
  return HasGapBefore(*holder.stream, staged.step) ? holder.sums.owed_to_gaps : 0;
}

std::int64_t Grants::LeftUnder(const Cap& cap, const StagedStep& staged, std::int64_t need) const {
  const Sums& own = HolderOf(staged).sums;
  const std::int64_t left = cap.bytes - cap.held - KeptFromStep(staged);
  const std::int64_t beside_grants = left - (cap.sums.kept - own.kept);
  if (IsDue(state_, staged)) return beside_grants;
  const auto [larger, unknown] = GuessesFor(staged, need, cap.sums, 0, cap.bytes);
  // A cap has no reserve in which a larger step, or a second that lacks its margin, would find
  // room. Backlogs leave it. A reader that waits elsewhere may need any step of a window, so one of
  // those leaves it only until the step before it is complete.
  const std::int64_t largest = ForLargestSteps(staged, cap.sums, cap.bytes);
  const bool leaves_usual = cap.sums.usual <= cap.bytes && ExtendsBacklog(state_, staged) &&
                            !IsNeeded(state_, *HolderOf(staged).stream, staged.step);
  std::int64_t in_window = std::min(beside_grants, own.kept - KeptFromStep(staged));
  if (in_window > left - largest && RunsAhead(state_, staged)) in_window = left - largest;
  const std::int64_t for_others =
      std::max({cap.sums.owed - own.owed + larger + unknown, largest,
                leaves_usual ? cap.sums.usual_empty - own.usual_empty : 0});
  return std::max(in_window, left - for_others);
}

std::int64_t Grants::InWindow(const StagedStep& staged, const Room& free) const {
  const Holder& holder = HolderOf(staged);
  const Sums& own = holder.sums;
  if (!IsDue(state_, staged)) {
    // A gap that has no room of its own takes none of a declared window, while steps come in order.
    const Stream& stream = *holder.stream;
    const std::int64_t declared =
        stream.room.open_steps > 0 && stream.disk.out_of_order_at == 0 ? own.firm : 0;
    return std::min(std::max(own.kept - KeptFromStep(staged), declared), free.all - for_repair_);
  }
  // The oldest step may also have all that no other stream has been granted. If its stream's later
  // steps wait for it, it goes before guesses too.
  const std::int64_t others =
      holder.window.filled > 0
          ? all_.firm - own.firm
          : all_.kept - own.kept + (holder.is_new ? all_.floors_lack + loans_ : 0);
  return std::max(std::min(own.kept, free.all), free.all - others - SlackBeside(others));
}

std::int64_t Grants::BeyondWindow(const StagedStep& staged, std::int64_t need,
                                  const Room& free) const {
  const Holder& holder = HolderOf(staged);
  const auto [larger, unknown] =
      GuessesFor(staged, need, all_, largest_loans_ - holder.window.largest_loan, empty_.safe);
  const std::int64_t others =
      all_.owed - holder.sums.owed + unknown + std::max(larger + holder.window.loan, loans_);
  const std::int64_t gap = KeptFromStep(staged);
  const std::int64_t beside_reserve =
      others + std::max<std::int64_t>(gap - GapInReserve(holder), 0);
  const std::int64_t most =
      std::min(free.safe - (FirstsNeedReserve() ? 0 : beside_reserve), free.all - others - gap);
  const std::int64_t largest = ForLargestSteps(staged, all_, empty_.wide);
  return largest > 0 ? std::min(most, free.wide - largest) : most;
}

std::int64_t Grants::BesideFloors(const StagedStep& staged, const Room& free,
                                  Margins margins) const {
  const Holder& holder = HolderOf(staged);
  const Stream& stream = *holder.stream;
  const bool due = IsDue(state_, staged);
  const auto left_alone = [&](const Sums& sums, Margins theirs) {
    if (holder.is_new) return sums.kept + sums.floors_lack;
    const std::int64_t floors = sums.kept_for_floors + (due ? 0 : sums.floors_lack);
    if (theirs == Margins::kStay) return floors;
    return floors - (due ? sums.margins_kept : sums.margins_owed);
  };
  const bool declared = stream.room.open_steps > 0 && stream.disk.out_of_order_at == 0;
  const std::int64_t gap = declared ? 0 : KeptFromStep(staged);
  // A paused step had its room before those floors, and no release can free the steps after it.
  const auto had_first =
      static_cast<std::int64_t>(staged.room.paused ? StoredAhead(state_, staged) : 0);
  const auto of_others = [&](const Sums& sums, Margins theirs) {
    return std::max<std::int64_t>(
        left_alone(sums, theirs) - left_alone(holder.sums, theirs) - had_first, 0);
  };
  const std::int64_t others =
      of_others(all_, margins) + ((due || declared) && !holder.is_new
                                      ? 0
                                      : std::max<std::int64_t>(loans_ - holder.window.loan, 0));
  std::int64_t most =
      free.all - others - gap - (holder.is_new ? SlackBeside(others) : 0) - (due ? 0 : for_repair_);
  for (const std::size_t place : holder.caps) {
    const Cap& cap = caps_[place];
    most = std::min(most, cap.bytes - cap.held - gap - of_others(cap.sums, Margins::kYield));
  }
  return most;
}

std::int64_t Grants::BehindSkipped(const StagedStep& staged, std::int64_t skipped) const {
  const Holder& holder = HolderOf(staged);
  const auto left_of = [&](std::int64_t room, const Sums& sums) {
    // Streams take turns with steps that do not fit together.
    const std::int64_t others = sums.floors - holder.sums.floors;
    return room - (skipped + others <= room ? skipped + others : std::max(skipped, others));
  };
  std::int64_t most = left_of(empty_.all - SlackBeside(skipped), all_);
  for (const std::size_t cap : holder.caps) {
    most = std::min(most, left_of(caps_[cap].bytes, caps_[cap].sums));
  }
  return most;
}

std::int64_t Grants::BeyondWindows(const Room& free) const {
  const std::int64_t left = all_.owed + std::min(all_.headroom + largest_loans_, empty_.safe / 2);
  return std::min(free.safe - (FirstsNeedReserve() ? 0 : left), free.all - left);
}

const std::string* Grants::QuotaThatHolds(const StagedStep& staged, std::int64_t need) const {
  for (const std::size_t cap : HolderOf(staged).caps) {
    const std::int64_t borrowed = ExtendsBacklog(state_, staged) ? caps_[cap].borrowed : 0;
    if (need + borrowed > LeftUnder(caps_[cap], staged, need)) return caps_[cap].pattern;
  }
  return nullptr;
}

bool Grants::AwaitsDeclaredWindow(const StagedStep& staged) const {
  const Holder& holder = HolderOf(staged);
  if (holder.window.parts.empty() || holder.window.abandoned) return false;
  const Window::Part& first = holder.window.parts.front();
  return first.precedence == Precedence::kDeclared && holder.sums.kept < first.empty();
}

bool Grants::IsBeyondWindow(const StagedStep& staged) const {
  const Holder& holder = HolderOf(staged);
  std::int64_t left = holder.sums.allowed - holder.sums.owed_to_gaps;
  for (auto live = holder.stream->steps.live.begin(); left >= 0; ++live) {
    left -= std::min(HeldBy(state_, state_.steps.at(live->second)), holder.window.step_bytes);
    if (live->first == staged.step) break;
  }
  return left < 0 || holder.sums.allowed == 0;
}

std::int64_t Grants::OwedTo(std::string_view stream) const {
  return holders_.at(PlaceOf(stream)).sums.owed;
}

std::int64_t Grants::KeptForNextSteps() const {
  const auto evicted = [&](Generation generation) { return state_.steps.at(generation).evicted(); };
  std::int64_t kept = 0;
  for (const Holder& holder : holders_) {
    if (holder.sums.kept == 0) continue;
    if (std::ranges::count_if(std::views::values(holder.stream->steps.live), evicted) > 1) continue;
    const std::int64_t lacking = holder.window.step_bytes - holder.window.parts.front().filled;
    kept += std::clamp<std::int64_t>(lacking, 0, holder.sums.kept);
  }
  return kept;
}

void Grants::Take(const StagedStep& staged, std::int64_t bytes) {
  const std::int64_t for_gap = KeptFromStep(staged);
  Holder& holder = holders_.at(PlaceOf(staged.stream));
  const auto spend = [&](std::int64_t Sums::*sum) {
    Add(holder, sum, -std::clamp<std::int64_t>(holder.sums.*sum - for_gap, 0, bytes));
  };
  spend(&Sums::firm);
  const std::int64_t beyond_grant = bytes - holder.sums.kept_for_floors;
  Add(holder, &Sums::floors_lack,
      -std::clamp<std::int64_t>(beyond_grant, 0, holder.sums.floors_lack));
  spend(&Sums::kept_for_floors);
  spend(&Sums::kept);
  spend(&Sums::owed);
  spend(&Sums::least_empty);
  spend(&Sums::usual_empty);
  Add(holder, &Sums::owed_to_gaps,
      std::min<std::int64_t>(holder.sums.owed - holder.sums.owed_to_gaps, 0));
  for (const std::size_t cap : holder.caps) caps_[cap].held += bytes;
}

void Grants::Record(State& state) const {
  auto holder = holders_.begin();
  for (auto& [name, stream] : state.streams) {
    Check(holder != holders_.end() && holder->stream == &stream, "grants are of these streams");
    stream.room.granted_bytes = holder->window.filled + holder->sums.kept;
    stream.room.allowed_bytes = holder->sums.allowed;
    ++holder;
  }
}

std::uint64_t RoomToAdoptEvicted(const State& state, NodeId node) {
  const std::uint64_t kept = state.promised_bytes + Grants(state).KeptForNextSteps();
  if (kept == 0) return std::numeric_limits<std::uint64_t>::max();
  return RoomBeside(state, node, kept);
}

}  // namespace sluice::core
