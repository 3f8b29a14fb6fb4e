#include "room_search/judge.h"

#include <algorithm>
#include <ranges>

namespace sluice::test::room {
namespace {

using core::StagedStep;

// Its reader has yet to release it. What is left after that is only for monitors.
bool IsOwed(const StagedStep& staged) { return staged.holders.groups.at(0).released.count == 0; }

bool IsOpen(const StagedStep& staged) {
  const auto by_reader = [](const auto& pin) { return pin.first.first.group == "analysis"; };
  return staged.complete() && std::ranges::any_of(staged.opens.pins, by_reader);
}

std::int64_t InMemory(const StagedStep& staged) {
  std::uint64_t bytes = 0;
  for (const core::Share& share : std::views::values(staged.storage.shares)) {
    bytes += share.resident();
  }
  return static_cast<std::int64_t>(bytes);
}

class Judge {
 public:
  Judge(const Plan& plan, const Site& site, bool settled)
      : plan_(plan),
        site_(site),
        state_(site.rig.state()),
        spills_(settled && plan.cluster.flash_bytes >= kGiB),
        live_(std::ranges::count_if(state_.nodes, TakesPuts, &core::Node::state)) {}

  [[nodiscard]] std::string Verdict(const JobPlan& job, const Flow& flow) const {
    const auto held = site_.held.find(flow.stream);
    if (held == site_.held.end() || held->second.empty()) return {};
    const auto& [step, why] = *held->second.begin();
    if (!IsNeeded(flow, step)) return {};
    const std::int64_t price = Wanted(flow, step);
    std::int64_t room = FreeOnNodes() - SpokenFor(flow, step, "");
    if (job.cap) {
      room = std::min(room, static_cast<std::int64_t>(*job.cap) - Stored(job.prefix) -
                                SpokenFor(flow, step, job.prefix));
    }
    if (price > room) return {};
    return fmt::format("a needless wait: {}/{} needs at most {} of {} that are free, but {}",
                       flow.stream, step, price, room, why);
  }

 private:
  [[nodiscard]] const core::Stream& StreamOf(const Flow& flow) const {
    return site_.rig.StreamOf(flow.stream);
  }
  [[nodiscard]] auto StepsOf(const Flow& flow) const {
    return std::views::values(StreamOf(flow).steps.live) |
           std::views::transform([this](Generation generation) -> const StagedStep& {
             return state_.steps.at(generation);
           });
  }

  [[nodiscard]] bool IsNeeded(const Flow& flow, Step step) const {
    std::uint32_t before = 0;
    bool all_open = true;
    for (const StagedStep& staged : StepsOf(flow)) {
      if (staged.step >= step || !IsOwed(staged)) continue;
      ++before;
      all_open = all_open && IsOpen(staged);
    }
    return all_open || (flow.declares_window && before < flow.keeps);
  }

  [[nodiscard]] bool IsNewcomer(const Flow& flow) const {
    const auto empty = [](const StagedStep& staged) { return staged.put_count() == 0; };
    return StreamOf(flow).history.freed_steps == 0 && std::ranges::all_of(StepsOf(flow), empty);
  }

  [[nodiscard]] std::int64_t PriceOf(const Flow& flow, Step step) const {
    const Shape& shape = flow.steps.at(step / flow.stride);
    const std::int64_t hosts = std::min<std::int64_t>(live_, plan_.cluster.nodes);
    return shape.Stored(std::max<std::int64_t>(hosts - 2, 2)) + shape.Records() * state_.members;
  }

  // A declared window is granted whole before its stream starts.
  [[nodiscard]] std::int64_t Wanted(const Flow& flow, Step step) const {
    if (flow.declares_window && IsNewcomer(flow)) return flow.keeps * PriceOf(flow, step);
    const StagedStep* staged = site_.rig.Find(flow.stream, step);
    return PriceOf(flow, step) - (staged != nullptr ? InMemory(*staged) : 0);
  }

  // A stream's oldest step may stay, since it is read next.
  [[nodiscard]] bool CouldSpill(const StagedStep& staged) const {
    return spills_ && staged.complete() && staged.opens.pins.empty() &&
           state_.streams.at(staged.stream).steps.live.begin()->first != staged.step;
  }

  // As if every node were as full as the fullest, so that stripes of any width can use it.
  [[nodiscard]] std::int64_t FreeOnNodes() const {
    std::int64_t least = std::numeric_limits<std::int64_t>::max();
    std::int64_t to_repair = 0;
    for (const core::Node& node : state_.nodes) {
      if (!TakesPuts(node.state())) {
        to_repair += static_cast<std::int64_t>(node.resident_bytes);
        continue;
      }
      std::uint64_t used = node.memory_used() + 512 * kKiB;
      for (const StagedStep& staged : std::views::values(state_.steps)) {
        if (CouldSpill(staged)) used -= staged.ShareOf(node.info.id).resident();
      }
      least = std::min(least, static_cast<std::int64_t>(node.info.memory_bytes - used));
    }
    return least * live_ - to_repair;
  }

  [[nodiscard]] std::int64_t Stored(std::string_view prefix) const {
    auto bytes = static_cast<std::int64_t>(state_.lent_bytes() * state_.members);
    for (const StagedStep& staged : std::views::values(state_.steps)) {
      if (staged.stream.starts_with(prefix) && !CouldSpill(staged)) bytes += InMemory(staged);
    }
    return bytes;
  }

  // The empty room that a flow may keep from a needed step.
  [[nodiscard]] std::int64_t KeptBy(const Flow& flow, const Flow& claimant, Step claimed) const {
    const core::Stream& stream = StreamOf(flow);
    const bool own = &flow == &claimant;
    std::int64_t to_fill = 0;
    std::int64_t stored = 0;
    std::int64_t step_price = 0;
    for (Step step = 0; step < stream.End(); step += flow.stride) {
      if (step + flow.stride >= stream.End() || stream.steps.live.contains(step)) {
        step_price = std::max(step_price, PriceOf(flow, step));
      }
    }
    for (const StagedStep& staged : StepsOf(flow)) {
      if (!IsOwed(staged) || (own && staged.step == claimed)) continue;
      if (!IsNeeded(flow, staged.step)) break;
      stored += InMemory(staged);
      if (staged.complete()) continue;
      to_fill += std::max(static_cast<std::int64_t>(staged.room.promised_bytes),
                          PriceOf(flow, staged.step) - InMemory(staged));
    }
    if (own || stream.closed()) return to_fill;
    // Floors are priced for the loss of a host, which makes mirrors at worst.
    const std::int64_t data = std::max<std::int64_t>(live_ - 3, 1);
    std::int64_t floor = step_price * (flow.declares_window ? flow.keeps : 1);
    floor = floor * (data + 1) * (data + 1) / (data * (data + 2));
    if (IsNewcomer(claimant)) {
      floor = std::max(floor, static_cast<std::int64_t>(stream.room.granted_bytes));
    }
    return std::max(to_fill, floor - stored);
  }

  [[nodiscard]] std::int64_t SpokenFor(const Flow& claimant, Step claimed,
                                       std::string_view prefix) const {
    // The closed streams' job has one unfinished step at a time.
    std::int64_t bytes = prefix.empty() ? Shape{.put_bytes = plan_.litter_bytes}.Stored(1) : 0;
    if (IsNewcomer(claimant)) bytes *= 2;
    for (const JobPlan& job : plan_.jobs) {
      if (!job.prefix.starts_with(prefix)) continue;
      for (const Flow& flow : job.flows) bytes += KeptBy(flow, claimant, claimed);
    }
    return bytes;
  }

  const Plan& plan_;
  const Site& site_;
  const core::State& state_;
  bool spills_;
  std::int64_t live_;
};

// Its ranks have not tried again since the ledger changed.
bool MayHaveRoomNow(const Site& site, const Flow& flow) {
  const auto held = site.held.find(flow.stream);
  if (held == site.held.end() || held->second.empty()) return true;
  const StagedStep* staged = site.rig.Find(flow.stream, held->second.begin()->first);
  return staged == nullptr || !core::PutsWait(*staged) || staged->fill.expired;
}

}  // namespace

std::string NeedlessWait(const Plan& plan, const Site& site, bool settled) {
  const Judge judge(plan, site, settled);
  for (const JobPlan& job : plan.jobs) {
    for (const Flow& flow : job.flows) {
      if (!settled && MayHaveRoomNow(site, flow)) continue;
      if (std::string verdict = judge.Verdict(job, flow); !verdict.empty()) return verdict;
    }
  }
  return {};
}

std::string Overdraft(const core::State& state) {
  for (const core::Node& node : state.nodes) {
    // Pins, and the last puts of a step, may pass the ledger's share by half of it.
    const std::uint64_t most = node.info.memory_bytes + node.info.ledger_bytes / 2 * 3;
    if (TakesPuts(node.state()) && node.resident_bytes + state.whole_bytes() > most) {
      return fmt::format("an overdraft: node {} has {} of fragments and {} of records",
                         node.info.id, node.resident_bytes, state.whole_bytes());
    }
  }
  return {};
}

}  // namespace sluice::test::room
