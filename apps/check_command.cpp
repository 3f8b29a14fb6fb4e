// check.

#include <set>
#include <thread>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "check_forecast.h"
#include "check_limits.h"
#include "client/run_variables.h"
#include "connection.h"
#include "launch/interrupt.h"
#include "launch/task_number.h"
#include "table.h"
#include "wire/cluster_file.h"

namespace sluice::cli {
namespace {

constexpr std::uint32_t kMostClientsPerHost = 16;
constexpr double kSmallStall = 0.05;  // Of the period.

// With its parity, it takes at most half of what is free on the fullest node.
std::uint64_t LargestStep(const ClusterStatus& cluster) {
  std::uint64_t least = UINT64_MAX;
  for (const NodeStatus& node : cluster.nodes) {
    const NodeUsage& usage = node.usage;
    least =
        std::min(least, usage.memory_capacity - std::min(usage.memory_capacity, usage.memory_used));
  }
  return least * cluster.nodes.size() / 4 / std::max(1U, cluster.parity_fragments);
}

Status CheckHealth(const ClusterStatus& cluster) {
  if (!cluster.network_troubles.empty()) {
    return Fail(Code::kUnavailable, "{}", cluster.network_troubles.front());
  }
  if (!cluster.has_quorum || !std::ranges::all_of(cluster.nodes, &NodeStatus::up)) {
    return Fail(Code::kUnavailable, "not all nodes answer: see `sluice status`, or `sluice wait`");
  }
  return {};
}

// A busy node may miss one survey.
Result<ClusterStatus> AwaitHealth(const Client& client, Timeout patience) {
  const Instant deadline = std::chrono::steady_clock::now() + std::min<Timeout>(patience, 10s);
  for (;; std::this_thread::sleep_for(200ms)) {
    Result<ClusterStatus> cluster = client.GetStatus(patience);
    const Status healthy = cluster.and_then(CheckHealth);
    if (healthy) return cluster;
    if (!cluster || !launch::KeepWaiting(deadline, {})) return Fail(healthy.error());
  }
}

bool HasSteps(const ClusterStatus& cluster, const std::string& stream) {
  return std::ranges::count(cluster.buffers, stream, &BufferStatus::stream) > 0;
}

// A check fills the links and much of the memory, so it and any other work would spoil each other.
Status CheckUnused(const ClusterStatus& cluster, const CheckPlace& place) {
  for (const StreamStatus& stream : cluster.streams) {
    const std::string& name = stream.name;
    const bool has_steps = HasSteps(cluster, name);
    if (name == place.meeting()) {
      // No step of this launch can have been freed without this task.
      if (stream.freed_steps == 0 && stream.attempt == 0) continue;
      return Fail(Code::kConflict,
                  "a check named {} has already run or stopped: let `sluice run` draw a new name",
                  Quoted(place.run));
    }
    if (name == place.traffic()) continue;
    if (CheckPlace::IsOfACheck(name)) {
      if (!has_steps) continue;
      return Fail(Code::kConflict,
                  "another check has steps here. If it was killed, `sluice rewind {} 0` discards "
                  "them",
                  ShellWord(name));
    }
    if (stream.closed && !has_steps) continue;
    return Fail(Code::kConflict,
                "stream {} {}, and a check would hold it up: start a few nodes for the check alone",
                Quoted(name), has_steps ? "has steps here" : "is still open");
  }
  return {};
}

std::string Roughly(double seconds) {
  return seconds < 100 ? fmt::format("{:.3g}", seconds) : fmt::format("{:.0f}", seconds);
}

std::vector<std::string> SlowHosts(std::span<const HostLimits> hosts, const Timing& together) {
  std::vector<double> sorted = together.hosts_put_seconds;
  std::ranges::sort(sorted);
  const double usual = sorted[(sorted.size() - 1) / 2];
  std::vector<std::string> lines;
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    const double taken = together.hosts_put_seconds[host];
    if (taken < 2 * usual + 0.5) continue;
    lines.push_back(fmt::format(
        "Host {} ({}) took {:.2f} s for a put that took most others {:.2f} s, and the figures go "
        "by the slowest. Look at its card and its cable, or leave it out.",
        host, hosts[host].host(), taken, usual));
  }
  return lines;
}

class SiteCheck {
 public:
  void Define(CLI::App& app) {
    CLI::Option* step = app.add_option("--step", model_.step_bytes, "The size of the model's step")
                            ->transform(Size(1));
    CLI::Option* period = AddDuration(app, "--period", period_, "The time from one to the next");
    step->needs(period);
    period->needs(step);
    app.add_option("--model-hosts", model_.hosts, "The model's hosts [default: --hosts]")
        ->transform(Number(1, kMaxRanks));
    app.add_option("--ranks-per-host", ranks_per_host_, "The model's processes on each")
        ->transform(Number(1, kMaxRanks))
        ->capture_default_str();
    app.add_option("--hosts", place_.hosts, "The hosts that run this command together")
        ->transform(Number(1, kMaxRanks / kMostClientsPerHost))
        ->capture_default_str();
    app.add_option("--host-index", place_.host, "Which this is; 0 prints the results")
        ->envname(launch::TaskNumberVariable())
        ->transform(Number(0, kMaxRanks));
    app.add_flag("--json", json_, "Print the results as one line of JSON");
    connection_.Define(app);
  }

  Status Run() {
    RequireUsage(Settle());
    const ClientOptions options = connection_.Start();
    place_.patience = connection_.Patience();
    const Result<Client> client = Client::Connect(options);
    if (!client) return Fail(client.error());
    Status checked = CheckWith(*client, options);
    if (may_have_steps_) Discard();
    if (!checked && checked.error().code == Code::kRewound) {
      return Fail(Code::kSystem, "another task of this check has stopped: see its message");
    }
    if (checked || checked.error().code != Code::kIncomplete) return checked;
    return Fail(Code::kSystem,
                "not all {} hosts took part. Start one task on each, and give --wait if they start "
                "far apart. A rank here is a task: {}",
                place_.hosts, checked.error().message.substr(0, checked.error().message.find(';')));
  }

 private:
  Status Settle() {
    if (place_.host >= place_.hosts) {
      return Fail(Code::kInvalidArgument,
                  "this is task {}, but --hosts is {}: give it the number of tasks, and start one "
                  "on each host",
                  place_.host, place_.hosts);
    }
    if (place_.hosts > 1 && client::RunNameInEnvironment().empty()) {
      return Fail(Code::kInvalidArgument,
                  "several hosts need a name to meet by: put `sluice run --` before the launcher");
    }
    if (period_ == Timeout(0)) return Fail(Code::kInvalidArgument, "--period must be above 0");
    place_.run = place_.hosts > 1 ? client::RunNameInEnvironment() : DrawRunName();
    if (model_.hosts == 0) model_.hosts = place_.hosts;
    model_.period_seconds = std::chrono::duration<double>(period_.value_or(Timeout())).count();
    return {};
  }

  Status CheckWith(const Client& client, const ClientOptions& options) {
    const Result<ClusterStatus> cluster = AwaitHealth(client, place_.patience);
    if (!cluster) return Fail(cluster.error());
    if (Status unused = CheckUnused(*cluster, place_); !unused) return unused;
    may_have_steps_ = true;
    Result<Company> company = Company::Join(client, place_);
    if (!company) return Fail(company.error());
    const auto hosts = company->Share(HostLimits::Here(*cluster));
    if (!hosts) return Fail(hosts.error());
    // Each host has seen the cluster at another moment.
    const auto room = company->Share(LargestStep(*cluster));
    if (!room) return Fail(room.error());
    Tell("The hosts' least limits: " + DescribeLimits(*hosts) + ".");
    const Result<Traffic> traffic = MeasureTraffic(
        *company, options, std::min(ranks_per_host_, kMostClientsPerHost), std::ranges::min(*room));
    if (!traffic) return Fail(traffic.error());
    may_have_steps_ = false;
    if (Status left = company->Leave(); !left || place_.host != 0) return left;
    // The figures would count a node that was lost meanwhile.
    return AwaitHealth(client, place_.patience).and_then([&](const ClusterStatus&) {
      return Conclude(*cluster, *hosts, *traffic);
    });
  }

  Status Conclude(const ClusterStatus& cluster, std::span<const HostLimits> hosts,
                  const Traffic& traffic) {
    const auto file = wire::ReadClusterFile(connection_.cluster_file());
    if (!file) return Fail(file.error());
    const Forecast forecast(cluster, file->policy, traffic, model_);
    auto nodes = static_cast<std::uint32_t>(cluster.nodes.size());
    ShowRates(forecast, traffic);
    std::vector<std::string> troubles = SlowHosts(hosts, traffic.together);
    if (period_) {
      const std::optional<std::uint32_t> needed = forecast.NodesFor(1);
      ShowForecast(forecast, nodes);
      nodes = std::max(nodes, needed.value_or(0));
      if (!needed) {
        troubles.emplace_back(
            "No number of such nodes keeps up with that model. Give it more "
            "hosts or faster links, or the nodes more memory.");
      }
    }
    std::ranges::move(TroublesWith(hosts, {model_.hosts, ranks_per_host_, nodes}),
                      std::back_inserter(troubles));
    for (const std::string& trouble : troubles) Tell(trouble);
    report_["troubles"] = troubles;
    if (json_) fmt::print("{}\n", report_.dump());
    if (!troubles.empty()) return Fail(Code::kSystem, "troubles found: {}", troubles.size());
    Tell("No trouble was found.");
    return {};
  }

  void ShowRates(const Forecast& forecast, const Traffic& traffic) {
    report_ = {{"least_stall_s", traffic.tiny.put_seconds},
               {"host_bytes_per_s", forecast.host_rate()},
               {"node_bytes_per_s", forecast.node_rate()},
               {"nodes_were_full", forecast.nodes_were_full()}};
    Tell(
        fmt::format("A tiny step was put in {:.1f} ms. One of {} was put in {:.2f} s, and read in "
                    "{:.2f} s.",
                    traffic.tiny.put_seconds * 1e3, FormatSize(traffic.together.bytes),
                    traffic.together.put_seconds, traffic.together.get_seconds));
    Tell(fmt::format("With parity, a host sends {}/s, and a node takes {}/s{}.",
                     FormatSize(std::uint64_t(forecast.host_rate())),
                     FormatSize(std::uint64_t(forecast.node_rate())),
                     forecast.nodes_were_full()
                         ? ""
                         : " or more. Check with more hosts or fewer nodes to find their limit"));
  }

  void ShowForecast(const Forecast& forecast, std::uint32_t present) {
    const std::optional<std::uint32_t> needed = forecast.NodesFor(1);
    const std::optional<std::uint32_t> ample = forecast.NodesFor(kSmallStall);
    std::set<std::uint32_t> sizes{present, needed.value_or(present), ample.value_or(present)};
    if (needed && !ample) sizes.insert(std::min<std::uint32_t>(2 * *needed, kMaxNodes));
    std::vector<Row> rows{{"NODES", "STEPS IN MEMORY", "STALL", "OF THE PERIOD", ""}};
    for (const std::uint32_t nodes : sizes) {
      const double stall = forecast.Stall(nodes);
      const double best = forecast.StallAtBest(nodes);
      std::vector<std::string_view> notes;
      if (nodes == present) notes.emplace_back("this cluster");
      if (nodes == needed) notes.emplace_back("the fewest that keep up");
      if (nodes == ample) notes.emplace_back("the fewest for 5%");
      rows.push_back({std::to_string(nodes), fmt::format("{:.1f}", forecast.StepsInMemory(nodes)),
                      best < 0.95 * stall ? fmt::format("{} to {} s", Roughly(best), Roughly(stall))
                                          : Roughly(stall) + " s",
                      fmt::format("{:.0f}%", 100 * stall / model_.period_seconds),
                      fmt::format("{}", fmt::join(notes, ", "))});
      report_["forecasts"].push_back({{"nodes", nodes},
                                      {"steps_in_memory", forecast.StepsInMemory(nodes)},
                                      {"stall_s", stall},
                                      {"stall_at_best_s", best}});
    }
    if (needed) report_["nodes_needed"] = *needed;
    Tell(
        fmt::format("\nFor steps of {} from {} hosts, in large blocking puts of values that do "
                    "not pack:\n{}",
                    FormatSize(model_.step_bytes), model_.hosts, Table(rows)));
  }

  void Tell(const std::string& line) const {
    if (place_.host != 0 || json_) return;
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }

  // That also ends the other hosts' waits. The first client may have been interrupted.
  void Discard() const {
    constexpr Timeout kLimit = 5s;
    const auto client = Client::Connect({connection_.cluster_file(), kLimit});
    for (const std::string& stream : {place_.traffic(), place_.meeting()}) {
      if (client && client->Rewind(stream, 0, kLimit)) {
        std::ignore = client->CloseStream(stream, kLimit);  // Or room would be kept for it.
        continue;
      }
      // Another task may have come first.
      const auto cluster =
          client.and_then([&](const Client& own) { return own.GetStatus(kLimit); });
      if (cluster && cluster->has_quorum && !HasSteps(*cluster, stream)) continue;
      Say(fmt::format("steps may be left; `sluice rewind {} 0` discards them", ShellWord(stream)));
    }
  }

  Connection connection_;
  CheckPlace place_;
  ModelOutput model_;
  std::optional<Timeout> period_;
  std::uint32_t ranks_per_host_ = 128;
  bool json_ = false;
  bool may_have_steps_ = false;
  nlohmann::ordered_json report_;
};

}  // namespace

void AddCheckCommand(const CommandGroup& group) {
  group.Add<SiteCheck>("check", "Test a site's links and limits, and size a cluster for a model");
}

}  // namespace sluice::cli
