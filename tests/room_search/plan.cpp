#include "room_search/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace sluice::test::room {
namespace {

constexpr std::uint64_t kUnusableBytes = 512 * kKiB;  // Of each node.

class Draw {
 public:
  explicit Draw(sim::Rng& rng) : rng_(rng) {
    plan_.cluster = {.nodes = rng.OneOf<NodeId>({4, 5, 6, 10}),
                     .memory_bytes = 32 * kMiB,
                     .flash_bytes = rng.OneOf<std::uint64_t>({0, 0, 16 * kMiB, 4 * kGiB}),
                     .ledger_bytes = rng.OneOf<std::uint64_t>({kMiB, 2 * kMiB}),
                     .lends = true};
    plan_.sizes_come_first = rng.Percent(65);
    if (rng.Percent(40)) {
      plan_.fault = rng.OneOf({Fault::kDeathAtStart, Fault::kDeath, Fault::kDrain, Fault::kJoin});
    }
    auto room = static_cast<std::int64_t>((plan_.cluster.nodes - 1U) *
                                          (plan_.cluster.memory_bytes - kUnusableBytes));
    if (rng.Percent(15)) plan_.abandoned_bytes = Fit({}, Part(room, 30, 90)).bytes();
    if (rng.Percent(15)) {
      const std::int64_t part = Part(room, 4, 15);
      plan_.litter_bytes = Fit({}, part).bytes();
      room -= part;
    }
    if (HasOnlyFloors()) plan_.fault = Fault::kNone;
    const std::uint64_t jobs = rng.Between(1, 3);
    while (plan_.jobs.size() < jobs) {
      const std::int64_t part = Part(room, 20, plan_.jobs.size() + 1 == jobs ? 100 : 60);
      AddJob(part);
      room -= part;
    }
  }

  // None if some flow's part of memory has come out too small for any step.
  std::optional<Plan> Take() { return fits_ ? std::optional(std::move(plan_)) : std::nullopt; }

 private:
  std::int64_t Part(std::int64_t whole, std::uint64_t least, std::uint64_t most) {
    return whole * static_cast<std::int64_t>(rng_.Between(least, most)) / 100;
  }

  // Each closed stream's step is needed, so together they may take the reserve, and the room for a
  // larger step than the last.
  [[nodiscard]] bool HasOnlyFloors() const {
    return plan_.sizes_come_first && plan_.litter_bytes > 0;
  }

  // With a host down.
  [[nodiscard]] std::int64_t PriceOf(const Shape& shape) const {
    const NodeId nodes = plan_.cluster.nodes;
    return shape.Stored(nodes - 3U) + shape.Records() * nodes;
  }

  // The largest of its kind that has that price. It is made coarser if there is none.
  Shape Fit(Shape shape, std::int64_t price) {
    const auto least = [&] {
      return std::max<std::uint64_t>(shape.boxes, shape.puts > 1 ? 64 * kKiB : 64);
    };
    for (shape.put_bytes = least(); PriceOf(shape) > price; shape.put_bytes = least()) {
      if (shape.boxes + shape.puts + shape.ranks == 3) {
        fits_ = false;
        return shape;
      }
      std::uint32_t& count = shape.boxes > 1 ? shape.boxes : shape.puts;
      (count > 1 ? count : shape.ranks) /= 2;
    }
    for (std::uint64_t more = price; more > 0; more /= 2) {
      shape.put_bytes += more;
      if (PriceOf(shape) > price) shape.put_bytes -= more;
    }
    return shape;
  }

  void AddJob(std::int64_t room) {
    JobPlan job{fmt::format("j{}-", plan_.jobs.size())};
    job.reader_is_down = !plan_.jobs.empty() && rng_.Percent(60);
    job.crashes = rng_.Percent(25);
    if (rng_.Percent(20)) job.cap = room;
    const std::uint64_t steps = job.reader_is_down || rng_.Percent(30) ? 40 : 10;
    const std::int64_t flows = rng_.OneOf({1, 1, 2, 3});
    while (std::ssize(job.flows) < flows) {
      job.flows.push_back(
          DrawFlow(fmt::format("{}{}", job.prefix, job.flows.size()), room / flows, steps));
    }
    plan_.jobs.push_back(std::move(job));
  }

  Flow DrawFlow(std::string stream, std::int64_t room, std::uint64_t steps) {
    Flow flow{std::move(stream)};
    flow.stride = rng_.OneOf<Step>({1, 1, 1, 10});
    flow.keeps = rng_.OneOf({1, 1, 1, 2, 2, 5});
    flow.monitors = rng_.OneOf({0, 0, 0, 0, 1, 2});
    flow.declares_puts = rng_.Percent(50);
    flow.packs_by = rng_.OneOf({1, 1, 4});
    flow.fill_timeout = rng_.OneOf<Timeout>({1s, 1h});
    // Sluice must guess how many steps to keep room for, and is right only if it has two of each.
    const bool guessed_right = two_of_each_ ? flow.keeps <= 2 : flow.keeps == 1;
    flow.declares_window = rng_.Percent(25) || (plan_.sizes_come_first && !guessed_right);
    flow.may_omit_window = !flow.declares_window && HasOnlyFloors() && flow.keeps > 1;
    flow.declares_window = flow.declares_window || flow.may_omit_window;
    if (plan_.sizes_come_first && !two_of_each_) flow.monitors = 0;
    std::uint32_t window = flow.keeps;
    if (two_of_each_) window = std::max(window, 2U) + (flow.stride > 1 ? 1 : 0);
    const std::int64_t price = room / (window + flow.monitors);

    const Shape largest = Fit(DrawKind(steps), price);
    Shape smaller = largest;
    if (!HasOnlyFloors() && rng_.Percent(40)) {
      smaller = Fit({largest.ranks, largest.puts}, Part(price, 10, 60));
    }
    if (smaller.ranks != largest.ranks) smaller = largest;
    while (flow.steps.size() < steps) {
      const bool large = (flow.steps.empty() && plan_.sizes_come_first) || rng_.Percent(25);
      flow.steps.push_back(large ? largest : smaller);
    }
    return flow;
  }

  Shape DrawKind(std::uint64_t steps) {
    Shape shape{.ranks = rng_.OneOf<Rank>({1, 2, 3, 8})};
    const std::uint64_t kind = rng_.Below(100);
    if (kind < (steps > 10 ? 3 : 12)) {
      shape.ranks = static_cast<Rank>(rng_.Between(500, 4096));
    } else if (kind < 30) {
      shape.boxes = static_cast<std::uint32_t>(rng_.Between(2000, 30'000));
    } else if (kind < 45) {
      shape.puts = static_cast<std::uint32_t>(rng_.Between(4, 100));
    }
    return shape;
  }

  sim::Rng& rng_;
  bool two_of_each_ = rng_.Percent(50);
  bool fits_ = true;
  Plan plan_;
};

}  // namespace

std::int64_t Shape::Stored(std::uint32_t data) const {
  const std::uint64_t parity = std::min(put_bytes, put_bytes / data + 128 * kKiB);
  return static_cast<std::int64_t>(((put_bytes + parity) * 101 / 100 + 700) * puts * ranks);
}

std::int64_t Shape::Records() const {
  const std::uint64_t all_puts = std::uint64_t{ranks} * puts;
  const std::uint64_t figures = 8 * kKiB + all_puts * 768 + std::uint64_t{boxes} * puts * 90 +
                                (bytes() / (256 * kKiB) + all_puts) * 150;
  return static_cast<std::int64_t>(figures / 2 * 3);  // They are rough, and loans come in lumps.
}

Plan DrawPlan(sim::Rng& rng) {
  for (;;) {
    if (std::optional<Plan> plan = Draw(rng).Take()) return *std::move(plan);
  }
}

bool OmitWindows(Plan& plan) {
  for (JobPlan& job : plan.jobs) {
    for (Flow& flow : job.flows) {
      if (!flow.may_omit_window) continue;
      flow.declares_window = false;
      plan.omits_windows = true;
    }
  }
  return plan.omits_windows;
}

std::string Describe(const Plan& plan) {
  constexpr std::array kFaults{"no fault", "a node down", "a death", "a drain", "joins"};
  std::string text = fmt::format(
      "{} nodes, flash {}, ledger {}, {}, sizes come first: {}, abandoned {}, litter {}",
      plan.cluster.nodes, plan.cluster.flash_bytes, plan.cluster.ledger_bytes,
      kFaults.at(static_cast<std::uint64_t>(plan.fault)), plan.sizes_come_first,
      plan.abandoned_bytes, plan.litter_bytes);
  const auto words = [](const Shape& shape) {
    return fmt::format("{} ({} ranks x {} puts, {} boxes)", shape.bytes(), shape.ranks, shape.puts,
                       shape.boxes);
  };
  for (const JobPlan& job : plan.jobs) {
    text += fmt::format("\n{}: cap {}, reader is down: {}, crashes: {}", job.prefix,
                        job.cap.value_or(0), job.reader_is_down, job.crashes);
    for (const Flow& flow : job.flows) {
      const auto [least, most] = std::ranges::minmax(flow.steps, {}, &Shape::bytes);
      text += fmt::format(
          "\n  {}: {} steps by {}, of {} to {}; keeps {}, declares window: {}, puts: {}; {} "
          "monitors, packs by {}, fill timeout {} ms",
          flow.stream, flow.steps.size(), flow.stride, words(least), words(most), flow.keeps,
          flow.declares_window, flow.declares_puts, flow.monitors, flow.packs_by,
          flow.fill_timeout / 1ms);
    }
  }
  return text;
}

}  // namespace sluice::test::room
