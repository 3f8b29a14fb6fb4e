#include "node/metrics.h"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <future>
#include <map>
#include <optional>

#include <boost/algorithm/string/replace.hpp>

#include "base/text.h"
#include "core/ledger.h"
#include "node/history/step_history.h"
#include "node/memory_shares.h"

namespace sluice::node {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

// A backslash before an x is escaped too, so that no two names have the same label.
std::string LabelOf(std::string_view name) {
  return Escaped(boost::replace_all_copy(std::string(name), R"(\x)", R"(\x5cx)"));
}

struct Metric {
  const char* name;
  const char* help;
};

constexpr auto kUsageMetrics = std::to_array<std::pair<Metric, std::uint64_t NodeUsage::*>>({
    {{"memory_used_bytes", "Fragments in the arena"}, &NodeUsage::memory_used},
    {{"memory_capacity_bytes", "Size of the arena"}, &NodeUsage::memory_capacity},
    {{"flash_used_bytes", "Fragments on flash"}, &NodeUsage::flash_used},
    {{"flash_capacity_bytes", "Room on flash"}, &NodeUsage::flash_capacity},
    {{"peak_rss_bytes", "Peak resident size of the process"}, &NodeUsage::peak_rss_bytes},
    {{"received_bytes_total", "Payload received"}, &NodeUsage::received_bytes},
    {{"sent_bytes_total", "Payload sent"}, &NodeUsage::sent_bytes},
    {{"spilled_bytes_total", "Payload written to flash"}, &NodeUsage::spilled_bytes},
    {{"flash_read_bytes_total", "Payload read from flash"}, &NodeUsage::flash_read_bytes},
    {{"flash_errors_total", "Failed flash operations"}, &NodeUsage::flash_errors},
    {{"repaired_bytes_total", "Payload rebuilt from parity"}, &NodeUsage::repaired_bytes},
});
constexpr Metric kLeader{"leader", "Whether this node leads the ledger"};
constexpr Metric kQuorum{"quorum", "Whether the ledger is taking commands"};
constexpr Metric kRecords{"ledger_bytes", "A bound on the memory of this node's records, by part"};
constexpr Metric kCatalogs{"catalogs",
                           "Steps whose records of puts are out of the ledger, by state"};
constexpr Metric kNodes{"nodes", "Nodes of the cluster, by state"};
constexpr Metric kShunned{"shunned", "Nodes that work is steered away from, and why"};
constexpr Metric kBuffers{"buffers", "Buffers of the cluster, by stream and state"};
constexpr Metric kMissing{"missing_participants", "Participants that incomplete steps lack"};
constexpr Metric kLost{"lost_producers", "Producers that died between steps"};
constexpr Metric kFreed{"freed_steps_total", "Steps that were released or discarded"};
constexpr Metric kLagSteps{"group_lag_steps", "Complete steps that a group has yet to release"};
constexpr Metric kLagSeconds{"group_lag_seconds", "How long the oldest of those has been complete"};
constexpr Metric kRelease{"group_release_seconds", "From a step's last seal to a group's release"};
using OfStream = StepHistory::OfStream;
constexpr auto kStepMetrics = std::to_array<std::pair<Metric, TimeHistogram OfStream::*>>({
    {{"step_room_wait_seconds", "How long a step waited for room"}, &OfStream::room_wait},
    {{"step_fill_seconds", "From a step's declaration to its last seal"}, &OfStream::fill},
    {{"step_seal_spread_seconds", "From a step's first seal to its last"}, &OfStream::seal_spread},
    {{"step_longest_put_seconds", "The longest of a step's puts"}, &OfStream::longest_put},
});
constexpr Metric kRawBytes{"step_raw_bytes_total", "What was put to complete steps"};
constexpr Metric kPackedBytes{"step_packed_bytes_total", "The same as packed, without parity"};

// A scrape takes about four times its text in memory, out of the node's slack. The histograms may
// have this much text, and so may the lags.
std::size_t MostTextBytes(const Node& node) {
  return std::min(HistoryBytesFor(node.Usage().memory_capacity), kMiB);
}

std::size_t BytesOfLine(std::string_view stream, std::string_view group = {}) {
  return 72 + LabelOf(stream).size() + LabelOf(group).size();
}

prometheus::ClientMetric::Histogram ForPrometheus(const TimeHistogram& times) {
  prometheus::ClientMetric::Histogram histogram;
  histogram.sample_sum = times.seconds;
  const auto& bounds = TimeHistogram::kBoundsInSeconds;
  for (std::size_t bucket = 0; bucket < times.counts.size(); ++bucket) {
    histogram.sample_count += times.counts[bucket];
    histogram.bucket.push_back(
        {histogram.sample_count, bucket < bounds.size() ? bounds[bucket] : HUGE_VAL});
  }
  return histogram;
}

// Sums samples that have the same name and labels.
class Samples {
 public:
  void Add(const Metric& metric, auto value, Labels labels = {}) {
    FamilyOf(metric).values[std::move(labels)] += static_cast<double>(value);
  }
  void Set(const Metric& metric, const TimeHistogram& times, Labels labels) {
    FamilyOf(metric).histograms[std::move(labels)] = times;
  }

  [[nodiscard]] std::vector<MetricFamily> Families() const {
    std::vector<MetricFamily> out;
    for (const auto& [name, family] : families_) {
      const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
      out.push_back({.name = "sluice_" + name, .help = family.help, .type = type});
      for (const auto& [labels, value] : family.values) {
        out.back().metric.push_back({.label = labels, .counter = {value}, .gauge = {value}});
      }
      for (const auto& [labels, times] : family.histograms) {
        out.back().type = MetricType::Histogram;
        out.back().metric.push_back({.label = labels, .histogram = ForPrometheus(times)});
      }
    }
    return out;
  }

 private:
  struct Family {
    std::string help;
    std::map<Labels, double> values;
    std::map<Labels, TimeHistogram> histograms;
  };

  Family& FamilyOf(const Metric& metric) {
    Family& family = families_[metric.name];
    family.help = metric.help;
    return family;
  }

  std::map<std::string, Family> families_;
};

void AddRecordSamples(const core::State& state, Samples& samples) {
  samples.Add(kRecords, state.replicated_bytes(), {{"part", "replicated"}});
  samples.Add(kRecords, state.page_bytes, {{"part", "pages"}});
  samples.Add(kRecords, state.index_bytes, {{"part", "index"}});
  for (const auto& [generation, record] : state.catalogs.records) {
    if (state.FindStep(generation)->catalog.present()) continue;
    samples.Add(kCatalogs, 1,
                {{"state", record.use == core::CatalogUse::kNone ? "away" : "wanted"}});
  }
}

Labels LabelsOfGroup(std::string_view stream, std::string_view group) {
  return {{"stream", LabelOf(stream)}, {"group", LabelOf(group)}};
}

// For the streams that declared a step last.
void AddStepTimes(const StepHistory& history, std::size_t most_bytes, Samples& samples) {
  constexpr std::size_t kLines = TimeHistogram::kBoundsInSeconds.size() + 3;
  std::vector<const StepHistory::Streams::value_type*> streams;
  for (const auto& named : history.streams()) streams.push_back(&named);
  std::ranges::sort(streams, std::greater(),
                    [](const auto* named) { return named->second.steps.back().declared_us; });
  std::size_t bytes = 0;
  for (const auto* named : streams) {
    const auto& [name, stream] = *named;
    bytes += kStepMetrics.size() * kLines * BytesOfLine(name);
    for (const auto& [group, times] : stream.groups) bytes += kLines * BytesOfLine(name, group);
    if (bytes > most_bytes && named != streams.front()) return;
    const Labels labels{{"stream", LabelOf(name)}};
    for (const auto& [metric, times] : kStepMetrics) samples.Set(metric, stream.*times, labels);
    samples.Add(kRawBytes, stream.raw_bytes, labels);
    samples.Add(kPackedBytes, stream.packed_bytes, labels);
    for (const auto& [group, times] : stream.groups) {
      samples.Set(kRelease, times.release, LabelsOfGroup(name, group));
    }
  }
}

struct GroupLag {
  std::uint64_t steps = 0;
  std::uint64_t us = 0;
};

std::map<std::string_view, GroupLag> LagsIn(const Node& node, const core::Stream& stream) {
  std::map<std::string_view, GroupLag> lags;
  for (const auto& [group, noted] : stream.news.groups) {
    if (!stream.Finished()) lags.try_emplace(group);
  }
  const std::uint64_t now_us = node.TimeUs();
  for (const auto& [step, generation] : stream.steps.live) {
    const core::StagedStep& staged = node.ledger().state().steps.at(generation);
    if (!staged.complete()) continue;
    const std::uint64_t age_us = now_us - node.history().CompleteSince(staged).value_or(now_us);
    for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
      if (staged.holders.groups[group].released.full()) continue;
      GroupLag& lag = lags[staged.GroupName(group)];
      lag = {lag.steps + 1, std::max(lag.us, age_us)};
    }
  }
  return lags;
}

// For the groups that lag most.
void AddLags(const Node& node, std::size_t most_bytes, Samples& samples) {
  struct Named {
    std::string_view stream;
    std::string_view group;
    GroupLag lag;
  };
  std::vector<Named> lags;
  for (const auto& [name, stream] : node.ledger().state().streams) {
    for (const auto& [group, lag] : LagsIn(node, stream)) lags.push_back({name, group, lag});
  }
  std::ranges::stable_sort(lags, std::greater(), [](const Named& each) {
    return std::pair(each.lag.steps, each.lag.us);
  });
  std::size_t bytes = 0;
  for (const auto& [name, group, lag] : lags) {
    bytes += 2 * BytesOfLine(name, group);
    if (bytes > most_bytes) return;
    samples.Add(kLagSteps, lag.steps, LabelsOfGroup(name, group));
    samples.Add(kLagSeconds, static_cast<double>(lag.us) / 1e6, LabelsOfGroup(name, group));
  }
}

void AddLedgerSamples(const Node& node, Samples& samples) {
  const ClusterStatus view = node.View();
  samples.Add(kLeader, node.Leading() ? 1 : 0);
  samples.Add(kQuorum, view.has_quorum ? 1 : 0);
  AddRecordSamples(node.ledger().state(), samples);
  AddStepTimes(node.history(), MostTextBytes(node), samples);
  AddLags(node, MostTextBytes(node), samples);
  for (const NodeStatus& member : view.nodes) {
    samples.Add(kNodes, 1, {{"state", std::string(StateName(member.state))}});
    if (member.ailment == Ailment::kNone) continue;
    samples.Add(
        kShunned, 1,
        {{"node", std::to_string(member.id)}, {"ailment", std::string(StateName(member.ailment))}});
  }
  for (const StreamStatus& stream : view.streams) {
    const Labels labels{{"stream", LabelOf(stream.name)}};
    samples.Add(kFreed, stream.freed_steps, labels);
    samples.Add(kLost, stream.lost_count, labels);
  }
  for (const BufferStatus& buffer : view.buffers) {
    const std::string stream = LabelOf(buffer.stream);
    samples.Add(kBuffers, 1, {{"stream", stream}, {"state", std::string(StateName(buffer.state))}});
    const bool overdue = buffer.state == BufferState::kIncomplete;
    samples.Add(kMissing, overdue ? buffer.missing_count : 0, {{"stream", stream}});
  }
}

class Collector : public prometheus::Collectable {
 public:
  Collector(const Node& node, io::Loop& control) : node_(node), control_(control) {}

  std::vector<MetricFamily> Collect() const override {
    Samples samples = LedgerSamples();
    const NodeUsage usage = node_.Usage();
    for (const auto& [metric, field] : kUsageMetrics) samples.Add(metric, usage.*field);
    return samples.Families();
  }

 private:
  // Empty if the control loop is stuck or has stopped.
  Samples LedgerSamples() const {
    const auto promise = std::make_shared<std::promise<Samples>>();
    std::future<Samples> future = promise->get_future();
    control_.Post([&node = node_, promise] {
      Samples samples;
      AddLedgerSamples(node, samples);
      promise->set_value(std::move(samples));
    });
    return future.wait_for(2s) == std::future_status::ready ? future.get() : Samples();
  }

  const Node& node_;
  io::Loop& control_;
};

struct Endpoint {
  Endpoint(const std::string& address, const Node& node, io::Loop& control)
      : collector(std::make_shared<Collector>(node, control)),
        // A caller that sends nothing holds a thread, so it is given far less than a scrape's 10 s.
        exposer({"listening_ports", address, "num_threads", "2", "request_timeout_ms", "1000"}) {
    exposer.RegisterCollectable(collector);
  }

  std::shared_ptr<Collector> collector;
  prometheus::Exposer exposer;
};

}  // namespace

Result<std::shared_ptr<void>> ServeMetrics(const Address& address, const Node& node,
                                           io::Loop& control) {
  if (address.port == 0) return nullptr;
  const std::string text = FormatAddress(address);
  try {
    return std::make_shared<Endpoint>(text, node, control);
  } catch (const std::runtime_error&) {
    return Fail(Code::kSystem, "cannot serve metrics on {}: {}", text,
                address.host.find(':') == std::string::npos
                    ? "is the port in use?"
                    : "the port is in use, or this system's libcivetweb was built without IPv6, as "
                      "Debian's is; then leave --metrics-port out, or put an IPv4 address first in "
                      "--interface");
  }
}

}  // namespace sluice::node
