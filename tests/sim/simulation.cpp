#include "sim/simulation.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "core/ledger.h"
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

// For each phase of a run, in virtual time. Power cuts do not count.
constexpr Duration kPhaseLimit = 180s;
// Beyond the fill timeout: a lease's lapse, and the leader's noticing it.
constexpr Duration kIncompleteSlack = 2s;

class VirtualTime final : public spdlog::custom_flag_formatter {
 public:
  VirtualTime(const World& world, Instant start) : world_(world), start_(start) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*wall_time*/,
              spdlog::memory_buf_t& line) override {
    const std::chrono::duration<double> elapsed = world_.Now() - start_;
    fmt::format_to(std::back_inserter(line), "{:10.4f}", elapsed.count());
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<VirtualTime>(*this);
  }

 private:
  const World& world_;
  Instant start_;
};

void SetUpLog(const World& world, bool verbose) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<VirtualTime>('*', world, world.Now()).set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(verbose ? spdlog::level::info : spdlog::level::off);
}

// One step, whose second participant died before it could put.
StreamPlan OrphanedStream() {
  return {.name = "orphaned",
          .declaration = {.arrays = {{"a", DType::kUint32, {2, 2}}},
                          .participants = 2,
                          .consumers = {{"g", 1}},
                          .fill_timeout = 1s},
          .steps = 1,
          .late_percent = 1};
}

class Simulation {
 public:
  Simulation(World& world, const Plan& plan, Report& report)
      : cluster_(world, plan, report),
        stage_{world, plan, cluster_.file(), history_, report},
        checker_(plan, cluster_, history_, report),
        workload_(stage_),
        nemesis_(stage_, cluster_, workload_, checker_) {}

  void Run() {
    nemesis_.Start();
    Await([&] { return nemesis_.Calm(); }, kPhaseLimit,
          [&] { return "the faults were not overcome; awaiting " + nemesis_.Awaiting(); });
    Await([&] { return workload_.Finished(); }, kPhaseLimit,
          [] { return "the ranks did not finish"; });
    nemesis_.AwaitProtection();
    AwaitOperator();
    if (std::ranges::any_of(cluster_.machines(), KeepsLostFiles)) ForgetLostFiles();
    AwaitEmpty();
    if (stage_.plan.policy.survive_rack) {
      nemesis_.AwaitRackProtection();
      AwaitOperator();
    }
    OrphanAStep();
    AwaitEmpty();
  }

 private:
  template <class Done, class Otherwise>
  void Await(Done done, Duration limit, Otherwise otherwise) {
    const auto over = [&] {
      checker_.Look();
      return !stage_.report.failure.empty() || done();
    };
    for (Duration left = limit; left > 0s;) {
      const Duration without_power = nemesis_.TimeWithoutPower();
      if (stage_.world.RunUntil(over, left)) return;
      left = nemesis_.TimeWithoutPower() - without_power;
    }
    checker_.LogState();
    stage_.report.Require(false, "no progress: {}{}", otherwise(), workload_.Unfinished());
  }

  static bool KeepsLostFiles(const Machine& machine) {
    return machine.node && machine.node->ledger().state().kept_files;
  }

  // Until then, the files of the lost steps are kept, and nothing else.
  void ForgetLostFiles() {
    Await([&] { return checker_.LeftoversOfThisEra().empty(); }, kPhaseLimit,
          [&] { return "before forget, " + checker_.LeftoversOfThisEra(); });
    if (checker_.Leftovers().empty()) return;
    stage_.report.Count("reached: files wait for forget");
    nemesis_.ForgetLostFiles();
    AwaitOperator();
  }

  void AwaitOperator() {
    Await([&] { return nemesis_.Calm(); }, kPhaseLimit,
          [&] { return "awaiting " + nemesis_.Awaiting(); });
  }

  void AwaitEmpty() {
    Await([&] { return checker_.Leftovers().empty(); }, kPhaseLimit,
          [&] { return checker_.Leftovers(); });
  }

  // Promise 5 has a deadline, which only a healthy cluster can be held to.
  void OrphanAStep() {
    if (!stage_.report.failure.empty()) return;
    Producer survivor(stage_, orphaned_, 0);
    Consumer reader(stage_, orphaned_, 0, 0);
    survivor.Start();
    reader.Start();
    StepHistory& step = history_.Of(orphaned_, 0, 0);
    // The survivor may be so late itself that the step is given up without it.
    const auto put = [&] { return step.producers[0].acknowledged > 0 || step.groups[0].giving_up; };
    Await([&] { return put() && reader.connected(); }, kPhaseLimit,
          [&] { return survivor.Doing(); });
    if (stage_.world.rng().Percent(50)) survivor.Kill();
    Await([&] { return step.reported_incomplete; },
          orphaned_.declaration.fill_timeout + kIncompleteSlack,
          [&] { return "promise 5: a reader was not told in time: " + reader.Doing(); });
    step.groups[0].giving_up = true;
    Await([&] { return reader.resume_at() == 1; }, kPhaseLimit, [&] { return reader.Doing(); });
  }

  const StreamPlan orphaned_ = OrphanedStream();
  History history_;
  Cluster cluster_;
  Stage stage_;
  Checker checker_;
  Workload workload_;
  Nemesis nemesis_;
};

void UnplugCardsUntil(Instant end, World& world, std::size_t cards) {
  world.network().PlugAllIn();
  if (world.Now() >= end) return;
  world.network().UnplugSome(world.rng().Below(cards), world.rng().OneOf({10U, 50U, 100U}));
  world.After(world.rng().Between(50ms, 5s),
              [end, &world, cards] { UnplugCardsUntil(end, world, cards); });
}

}  // namespace

Report Simulate(std::uint64_t seed, bool verbose, const Variant& variant) {
  const auto [cards, small_steps, racks, whole_puts, lost_voters, crowded] = variant;
  Rng rng(seed);
  Plan plan = Plan::Draw(rng, whole_puts);
  plan.cards = cards;
  plan.crowded = crowded;
  if (racks) plan.PutInRacks(rng);
  if (small_steps) plan.ShrinkSteps(rng);
  if (lost_voters)
    plan.faults.insert(plan.faults.end(), 1 + plan.faults.size() / 3, Fault::kLoseVotersForGood);
  World world(rng.Next(), plan.link);
  world.SetPostJitter(plan.post_jitter);
  SetUpLog(world, verbose);
  spdlog::info("seed {}: {}", seed, plan.Describe());

  Report report;
  const Instant start = world.Now();
  if (cards > 1) UnplugCardsUntil(start + plan.storm, world, cards);
  Simulation(world, plan, report).Run();
  report.trace = world.trace();
  report.counts["total: events"] = world.events();
  report.counts["total: virtual seconds"] = (world.Now() - start) / 1s;
  return report;
}

}  // namespace sluice::sim
