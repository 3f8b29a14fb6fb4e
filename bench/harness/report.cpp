#include "harness/report.h"

#include <cmath>
#include <numeric>

namespace sluice::bench {
namespace {

double Millis(Nanos length) { return std::round(static_cast<double>(length) / 1e3) / 1e3; }

// Null if either has not happened.
Report MillisBetween(Nanos from, Nanos to) {
  return from != 0 && to != 0 ? Report(Millis(to - from)) : Report();
}

class Reporter {
 public:
  Reporter(const Workload& workload, const Measurements& measured)
      : workload_(workload),
        measured_(measured),
        steps_(measured.steps),
        origin_(steps_.front().began) {}

  void AddRates(const Decomposition& decomposition, Report& report) const {
    const Step first = workload_.WarmUpSteps();
    std::uint64_t written = 0;
    std::uint64_t read = 0;
    std::uint64_t completed = 0;
    std::vector<Nanos> stalls;
    for (Step step = first; step < steps_.size(); ++step) {
      stalls.push_back(steps_[step].stall);
      read += steps_[step].read_bytes;
      if (steps_[step].given_up > 0) continue;
      written += decomposition.WrittenBytes(step);
      ++completed;
    }
    const auto nanos = static_cast<double>(steps_.back().ended - steps_[first].began);
    const auto incomplete =
        std::ranges::count_if(steps_, [](const StepRecord& step) { return step.given_up > 0; });
    report["steps_completed"] = steps_.size() - incomplete;
    report["steps_incomplete"] = incomplete;
    report["seconds"] = nanos / 1e9;
    report["written_bytes"] = written;
    report["read_bytes"] = read;
    report["gb_per_s"] = static_cast<double>(written) / nanos;
    report["read_gb_per_s"] = static_cast<double>(read) / nanos;
    report["steps_per_s"] = static_cast<double>(completed) / nanos * 1e9;
    report["stall_ms"] = Percentiles(stalls);
    report["first_stall_ms"] = Millis(steps_.front().stall);
    report["stall_share"] = std::accumulate(stalls.begin(), stalls.end(), 0.0) / nanos;
    report["seal_to_open_ms"] = SealToOpen(first);
    report["refusals"] = measured_.refusals;
  }

  // What the nodes would have received of raw puts of the average size, over what they did.
  [[nodiscard]] Report PackingRatio(const Decomposition& decomposition) const {
    const ClusterFigures& cluster = measured_.cluster;
    if (cluster.totals.received_bytes == 0 || cluster.data_fragments == 0) return {};
    std::uint64_t raw = 0;
    for (Step step = 0; step < steps_.size(); ++step) {
      const std::uint64_t bytes = decomposition.WrittenBytes(step);
      const Striping striping =
          Striping::For(bytes / workload_.producers.Ranks(), cluster.data_fragments,
                        {.parity = cluster.parity_fragments});
      raw += bytes * striping.width() / striping.data;
    }
    return static_cast<double>(raw) / static_cast<double>(cluster.totals.received_bytes);
  }

  void AddCluster(Report& report) const {
    const ClusterFigures& cluster = measured_.cluster;
    report["nodes"] = cluster.nodes;
    report["data_fragments"] = cluster.data_fragments;
    report["parity_fragments"] = cluster.parity_fragments;
    report["node_peak_rss_bytes"] = cluster.node_peak_rss_bytes;
    report["peak_memory_used_bytes"] = cluster.peak_memory_used;
    report["peak_live_bytes"] = cluster.peak_live_bytes;
    report["memory_per_live_byte"] = cluster.peak_live_bytes == 0
                                         ? Report()
                                         : Report(static_cast<double>(cluster.memory_at_peak_live) /
                                                  static_cast<double>(cluster.peak_live_bytes));
    report["node_received_bytes"] = cluster.totals.received_bytes;
    report["node_sent_bytes"] = cluster.totals.sent_bytes;
    report["spilled_bytes"] = cluster.totals.spilled_bytes;
    report["flash_read_bytes"] = cluster.totals.flash_read_bytes;
    report["flash_errors"] = cluster.totals.flash_errors;
    report["repaired_bytes"] = cluster.totals.repaired_bytes;
    Report& dead = report["nodes_declared_dead"] = Report::array();
    for (const auto& [node, times] : cluster.declared_dead) {
      dead.push_back({{"node", node}, {"times", times}});
    }
    Report& spells = report["unprotected"] = Report::array();
    for (const Spell& spell : cluster.unprotected) {
      spells.push_back({{"at_ms", MillisBetween(origin_, spell.began)},
                        {"for_ms", MillisBetween(spell.began, spell.ended)},
                        {"stall_ms", WorstStall(spell.began, spell.ended)}});
    }
  }

  [[nodiscard]] Report Events() const {
    Report events = Report::array();
    auto fault = measured_.faults.begin();
    for (const Event& event : workload_.events) {
      Report entry = {{"step", event.step}, {"do", ActionName(event.action)}};
      entry.update(event.HitsNode() ? NodeEvent(*fault++, NextFaultAfter(event.step))
                                    : RankEvent(event));
      events.push_back(std::move(entry));
    }
    return events;
  }

  [[nodiscard]] Report PerStep() const {
    Report columns;
    for (const StepRecord& step : steps_) {
      columns["stall_ms"].push_back(Millis(step.stall));
      columns["began_ms"].push_back(MillisBetween(origin_, step.began));
      columns["put_ms"].push_back(MillisBetween(origin_, step.put_ended));
      columns["opened_ms"].push_back(MillisBetween(origin_, step.get_began));
      columns["known_ms"].push_back(MillisBetween(origin_, step.known));
      columns["released_ms"].push_back(MillisBetween(origin_, step.released));
      columns["ended_ms"].push_back(MillisBetween(origin_, step.ended));
    }
    return columns;
  }

 private:
  // A non-blocking producer does not see when its seal is acknowledged.
  [[nodiscard]] Report SealToOpen(Step first) const {
    std::vector<Nanos> delays;
    for (const StepRecord& step : std::span(steps_).subspan(first)) {
      if (step.known == 0 || step.given_up > 0 || workload_.producers.async) continue;
      delays.push_back(step.known - step.put_ended);
    }
    return Percentiles(std::move(delays));
  }

  // Among the steps that were being put at any time from `from` to `to`, and the one after them.
  [[nodiscard]] double WorstStall(Nanos from, Nanos to, Step end = kMaxStep) const {
    Nanos worst = 0;
    for (const StepRecord& step : std::span(steps_).first(std::min(end, steps_.size()))) {
      if (step.put_ended >= from) worst = std::max(worst, step.stall);
      if (to != 0 && step.began > to) break;
    }
    return Millis(worst);
  }

  // That step waits until the cluster has recovered, so its stall is the next fault's.
  [[nodiscard]] Step NextFaultAfter(Step step) const {
    const auto next = std::ranges::find_if(workload_.events, [&](const Event& event) {
      return event.HitsNode() && event.step > step;
    });
    return next == workload_.events.end() ? kMaxStep : next->step;
  }

  [[nodiscard]] Report NodeEvent(const FaultRecord& fault, Step next_fault) const {
    return {{"node", fault.node},
            {"led", fault.led},
            {"at_ms", MillisBetween(origin_, fault.struck)},
            {"stall_ms", WorstStall(fault.struck, fault.protected_again, next_fault)},
            {"shunned_after_ms", MillisBetween(fault.struck, fault.shunned)},
            {"taken_back_after_ms", MillisBetween(fault.revived, fault.taken_back)},
            {"declared_dead_after_ms", MillisBetween(fault.struck, fault.declared_dead)},
            {"protected_after_ms", MillisBetween(fault.struck, fault.protected_again)},
            {"repair_ms",
             MillisBetween(std::max(fault.revived, fault.declared_dead), fault.protected_again)}};
  }

  [[nodiscard]] Report RankEvent(const Event& event) const {
    const StepRecord& step = steps_[event.step];
    Report entry = {{"at_ms", MillisBetween(origin_, step.began)},
                    {"stall_ms", WorstStall(step.began, step.ended)}};
    if (step.late_stall != 0 && event.HitsProducer())
      entry["own_stall_ms"] = Millis(step.late_stall);
    return entry;
  }

  const Workload& workload_;
  const Measurements& measured_;
  const std::vector<StepRecord>& steps_;
  const Nanos origin_;
};

}  // namespace

Report Percentiles(std::vector<Nanos> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const std::size_t count = values.size();
  return {{"p50", Millis(std::midpoint(values[(count - 1) / 2], values[count / 2]))},
          {"p99", Millis(values[DivideUp(count * 99, 100) - 1])},
          {"max", Millis(values.back())}};
}

Report MakeReport(const Workload& workload, const Decomposition& decomposition,
                  const Measurements& measured) {
  const Reporter reporter(workload, measured);
  Report report = {{"name", workload.name},
                   {"verified", false},
                   {"values", kValueKindNames.at(static_cast<std::size_t>(workload.values))},
                   {"producers", workload.producers.Ranks()},
                   {"consumers", workload.ConsumerRanks()}};
  reporter.AddRates(decomposition, report);
  reporter.AddCluster(report);
  report["packing_ratio"] = reporter.PackingRatio(decomposition);
  report["events"] = reporter.Events();
  report["per_step"] = reporter.PerStep();
  return report;
}

}  // namespace sluice::bench
