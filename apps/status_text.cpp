#include "status_text.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/text.h"
#include "launch/readiness.h"
#include "table.h"

namespace sluice::cli {
namespace {

std::string Share(std::uint64_t used, std::uint64_t capacity) {
  if (capacity == 0) return "none";
  return fmt::format("{} of {}", FormatSize(used), FormatSize(capacity));
}

// "rank 3", or "ranks 3, 4 and 20 more".
std::string NameRanks(const std::vector<std::string>& listed, std::size_t count) {
  return fmt::format(
      "{} {}{}", count == 1 ? "rank" : "ranks", fmt::join(listed, ", "),
      count > listed.size() ? fmt::format(" and {} more", count - listed.size()) : "");
}

std::string NameProducers(const std::vector<MissingRank>& ranks, std::size_t count) {
  std::vector<std::string> listed(ranks.size());
  std::ranges::transform(ranks, listed.begin(), [](const MissingRank& missing) {
    if (missing.host.empty()) return fmt::format("{} (not connected)", missing.rank);
    return fmt::format("{} (on {})", missing.rank, Escaped(missing.host));
  });
  return "producer " + NameRanks(listed, count);
}

std::string NameConsumers(const std::vector<LaggingGroup>& groups) {
  std::vector<std::string> phrases;
  for (const LaggingGroup& group : groups) {
    std::vector<std::string> listed;
    for (const Rank rank : group.unreleased) listed.push_back(std::to_string(rank));
    phrases.push_back(fmt::format("consumer {} of group {}",
                                  NameRanks(listed, group.unreleased_count), Quoted(group.name)));
  }
  return fmt::to_string(fmt::join(phrases, "; "));
}

bool IsCutOff(const ClusterStatus& status, const BufferStatus& buffer) {
  if (buffer.state != BufferState::kIncomplete) return false;
  const auto stream =
      std::ranges::lower_bound(status.streams, buffer.stream, {}, &StreamStatus::name);
  return stream != status.streams.end() && buffer.attempt < stream->attempt;
}

std::string WhyHeld(const BufferStatus& buffer, bool cut_off) {
  if (cut_off) {
    return "was cut off by a rewind, and cannot be finished: `sluice rewind` to it, or "
           "`sluice abort` it";
  }
  if (buffer.state == BufferState::kLost && buffer.missing_count > 0) {
    return "is unfinished, and has lost more than its parity covers: `sluice rewind` to it, or "
           "`sluice abort` it";
  }
  if (buffer.state == BufferState::kLost) {
    return "has lost more than its parity covers: read what is left if it still opens, and "
           "release it or `sluice abort` it";
  }
  if (buffer.stranded) {
    return fmt::format(
        "may be unreadable: its parity does not cover the silent, damaged or recovering nodes {}",
        fmt::join(buffer.absent_nodes, ", "));
  }
  switch (buffer.state) {
    case BufferState::kWaiting:
      return "has no room yet: " + Escaped(buffer.waiting_for);
    case BufferState::kFilling:
      if (!buffer.waiting_for.empty()) return "makes puts wait: " + Escaped(buffer.waiting_for);
      return "is waiting for " + NameProducers(buffer.missing, buffer.missing_count);
    case BufferState::kIncomplete:
      return fmt::format("is overdue, and lacks {}: restart what is missing, or `sluice abort` it",
                         NameProducers(buffer.missing, buffer.missing_count));
    default:
      if (buffer.awaits_subscriber) return "names no consumers, and waits for `sluice subscribe`";
      return "is complete, and not yet released by " + NameConsumers(buffer.lagging);
  }
}

// Whether all who have yet to release it may skip, so that it holds no later step up.
bool OnlyLags(const ClusterStatus& status, const BufferStatus& buffer) {
  const auto stream =
      std::ranges::lower_bound(status.streams, buffer.stream, {}, &StreamStatus::name);
  const auto may_skip = [&](const LaggingGroup& group) {
    const auto found =
        std::ranges::find(stream->subscriptions, group.name, &SubscriptionStatus::group);
    return found != stream->subscriptions.end() && found->terms.max_lag;
  };
  return stream != status.streams.end() && buffer.missing_count == 0 && !buffer.awaits_subscriber &&
         std::ranges::all_of(buffer.lagging, may_skip);
}

// Later steps of a stream wait behind the oldest one in the same state, so only that is named.
std::string Holdups(const ClusterStatus& status) {
  std::string text;
  for (const StreamStatus& stream : status.streams) {
    if (stream.lost_from && !stream.resumed_at) {
      text += fmt::format("Stream {} may have lost steps from {} on: `sluice rewind` it.\n",
                          Quoted(stream.name), *stream.lost_from);
    }
    for (const SubscriptionStatus& group : stream.subscriptions) {
      const std::vector<Step>& steps = group.set_aside;
      if (steps.empty()) continue;
      text += fmt::format(
          "The workers of {} have set step {} of {} aside{}: start one with wider limits, or "
          "release it.\n",
          Quoted(group.group), steps.front(), Quoted(stream.name),
          steps.size() > 1 ? fmt::format(", and {} more", steps.size() - 1) : "");
    }
    if (stream.lost_producers.empty()) continue;
    text += fmt::format("Stream {} has lost {}.\n", Quoted(stream.name),
                        NameProducers(stream.lost_producers, stream.lost_count));
  }
  std::set<std::tuple<std::string_view, BufferState, bool, bool, bool>> named;
  for (const BufferStatus& buffer : status.buffers) {
    if (IsOnlyKept(buffer)) continue;
    const BufferState state =
        buffer.state == BufferState::kReading ? BufferState::kReady : buffer.state;
    const bool only_lags = OnlyLags(status, buffer);
    const bool cut_off = IsCutOff(status, buffer);
    if (!named.emplace(buffer.stream, state, buffer.stranded, only_lags, cut_off).second) continue;
    text += fmt::format("Step {} of {} {}.\n", buffer.step, Quoted(buffer.stream),
                        WhyHeld(buffer, cut_off));
  }
  if (!status.ledger_full.empty()) {
    text += fmt::format("New steps may wait for the ledger's memory: {}.\n",
                        Escaped(status.ledger_full));
  }
  return text.empty() ? "No step is waiting for anybody.\n" : text;
}

// What to release, if a node is gone or leaving while another is too full to take its fragments.
std::string WhatRepairAwaits(const ClusterStatus& status) {
  const auto leaves = [](const NodeStatus& node) {
    return node.state == NodeState::kDead || node.state == NodeState::kDraining;
  };
  const auto full = [](const NodeStatus& node) {
    return node.state == NodeState::kUp &&
           node.usage.memory_used > node.usage.memory_capacity / 16 * 15;
  };
  const auto freed = [](const BufferStatus& step) {
    return step.missing_count == 0 ? step.memory_bytes : 0;
  };
  const auto largest = std::ranges::max_element(status.buffers, {}, freed);
  if (status.is_protected || largest == status.buffers.end() || freed(*largest) == 0 ||
      std::ranges::none_of(status.nodes, leaves) || std::ranges::none_of(status.nodes, full)) {
    return "";
  }
  return fmt::format(
      "Repair may be waiting for memory: add a node, or release steps. Step {} of stream {} would "
      "free the most, {}.\n",
      largest->step, Quoted(largest->stream), FormatSize(largest->memory_bytes));
}

std::string Racks(const ClusterStatus& status) {
  if (!status.survives_rack) return "";
  std::string text = fmt::format(
      "The loss of a rack is {}{}.\n", status.is_rack_protected ? "covered" : "NOT covered",
      status.rack_exposure.empty() ? "" : ": " + Escaped(status.rack_exposure));
  if (status.uneven_rack_bytes == 0) return text;
  return text + fmt::format(
                    "The racks are unequal, so full stripes leave {} of memory unused: add nodes "
                    "to the smallest.\n",
                    FormatSize(status.uneven_rack_bytes));
}

std::string Health(const ClusterStatus& status) {
  NodeUsage total;
  for (const NodeStatus& node : status.nodes) {
    for (const auto field : {&NodeUsage::memory_used, &NodeUsage::memory_capacity,
                             &NodeUsage::flash_used, &NodeUsage::flash_capacity}) {
      total.*field += node.usage.*field;
    }
  }
  std::string text = fmt::format(
      "{} of {} nodes are up, {} against the loss of {} more. Stripes are {}+{}, across {}.\n"
      "Memory in use: {}. Flash: {}.\n",
      std::ranges::count(status.nodes, true, &NodeStatus::up), status.nodes.size(),
      status.is_protected ? "protected" : "NOT protected",
      status.losses_covered > 1 ? "two" : "one", status.data_fragments, status.parity_fragments,
      status.domains_are_hosts ? "hosts" : "nodes", Share(total.memory_used, total.memory_capacity),
      Share(total.flash_used, total.flash_capacity));
  if (status.nodes.empty()) text = "The node that answered has no ledger, so it knows no nodes.\n";
  for (const NodeStatus& node : status.nodes) {
    if (node.ailment == Ailment::kNone) continue;
    text += fmt::format(
        "Node {} on {} is shunned: {}.\n", node.id, Escaped(node.host),
        DescribeAilment(node.ailment, node.answer_us * 1us, node.peers_answer_us * 1us));
  }
  for (const NodeStatus& node : status.nodes) {
    if (node.folder_trouble.empty()) continue;
    text += fmt::format("Node {} on {} protects nothing: {}.\n", node.id, Escaped(node.host),
                        Escaped(node.folder_trouble));
  }
  text += Racks(status) + WhatRepairAwaits(status);
  if (!status.host_exposure.empty()) {
    text += fmt::format("The loss of a host is not covered: {}.\n", Escaped(status.host_exposure));
  }
  if (!status.not_durable.empty()) {
    text += fmt::format("No step is durable: {}.\n", Escaped(status.not_durable));
  }
  for (const std::string& trouble : status.network_troubles) {
    text += fmt::format("The network is in the way: {}.\n", Escaped(trouble));
  }
  std::vector<NodeId> troubled;
  for (const NodeStatus& node : status.nodes) {
    if (node.usage.flash_errors > 0) troubled.emplace_back(node.id);
  }
  if (!troubled.empty()) {
    text += fmt::format("Flash has given errors on {}, as a full disk does: see the logs.\n",
                        launch::NameNodes(troubled));
  }
  if (status.may_lack_streams) {
    text +=
        "Streams may have been lost whole, so unknown ones are in doubt until `sluice forget`.\n";
  }
  if (status.steps_in_doubt > 0) {
    text += fmt::format(
        "Steps that the lost voters may have ended: {}. Opens say so until `sluice forget`.\n",
        status.steps_in_doubt);
  }
  if (status.keeps_lost_files) {
    text += "The files of lost steps stay on flash, and take up room, until `sluice forget`.\n";
  }
  if (!status.foreign_nodes.empty()) {
    const std::vector<NodeId> foreign(status.foreign_nodes.begin(), status.foreign_nodes.end());
    text += fmt::format("Another founding of this cluster runs on {}: see the nodes' logs.\n",
                        launch::NameNodes(foreign));
  }
  if (!status.has_quorum) {
    text +=
        fmt::format("There is no quorum, so this may be stale: {}.\n", Escaped(status.awaiting));
    if (!std::ranges::all_of(status.nodes, &NodeStatus::up))
      text += "If the silent nodes are gone for good, `sluice recover` says how to go on.\n";
  } else if (!status.awaiting.empty()) {
    text += fmt::format("Steps are withheld: {}.\n", Escaped(status.awaiting));
  }
  return text;
}

constexpr std::size_t kMaxRows = 24;

std::string FirstRowsOf(std::size_t all, const std::vector<Row>& rows) {
  if (all == 0) return "";
  if (all <= kMaxRows) return Table(rows) + "\n";
  return Table(rows) + fmt::format("and {} more, which --json lists\n\n", all - kMaxRows);
}

std::string BufferTable(const std::vector<BufferStatus>& buffers) {
  std::vector<Row> rows{
      {"STREAM", "STEP", "STATE", "SEALED", "WRITTEN", "MEMORY", "FLASH", "DURABLE"}};
  for (const BufferStatus& buffer : std::span(buffers).first(std::min(buffers.size(), kMaxRows))) {
    rows.push_back(
        {Escaped(buffer.stream), std::to_string(buffer.step), std::string(StateName(buffer.state)),
         fmt::format("{}/{}", buffer.participants - buffer.missing_count, buffer.participants),
         FormatSize(buffer.written_bytes), FormatSize(buffer.memory_bytes),
         FormatSize(buffer.flash_bytes), buffer.durable ? "yes" : "no"});
  }
  return FirstRowsOf(buffers.size(), rows);
}

std::string SubscriptionTable(const std::vector<StreamStatus>& streams) {
  std::vector<Row> rows;
  for (const StreamStatus& stream : streams) {
    for (const auto& [group, terms, first_step, held, skipped, workers, set_aside] :
         stream.subscriptions) {
      rows.push_back(
          {Escaped(stream.name), Escaped(group), workers ? "workers" : std::to_string(terms.ranks),
           std::to_string(first_step), std::to_string(terms.every),
           terms.max_lag ? std::to_string(*terms.max_lag) : "-", std::to_string(held),
           std::to_string(skipped),
           terms.arrays.empty() ? "any" : Escaped(fmt::to_string(fmt::join(terms.arrays, ",")))});
    }
  }
  const std::size_t all = rows.size();
  rows.resize(std::min(all, kMaxRows));
  rows.insert(rows.begin(), {"STREAM", "SUBSCRIBER", "RANKS", "FROM", "EVERY", "MAX-LAG", "HOLDS",
                             "SKIPPED", "ARRAYS"});
  return FirstRowsOf(all, rows);
}

Row Traffic(const NodeStatus& node, const EarlierStatus& earlier) {
  const auto before = std::ranges::find(earlier.status.nodes, node.id, &NodeStatus::id);
  const bool comparable =
      node.up && before != earlier.status.nodes.end() && before->up && before->pid == node.pid;
  Row cells;
  for (const auto total : {&NodeUsage::received_bytes, &NodeUsage::sent_bytes,
                           &NodeUsage::spilled_bytes, &NodeUsage::repaired_bytes}) {
    if (!comparable) {
      cells.emplace_back("-");
      continue;
    }
    const auto bytes = static_cast<double>(node.usage.*total - before->usage.*total);
    const double seconds = std::chrono::duration<double>(earlier.age).count();
    cells.push_back(FormatSize(static_cast<std::uint64_t>(bytes / seconds)) + "/s");
  }
  return cells;
}

std::string NodeTable(const std::vector<NodeStatus>& nodes, const EarlierStatus* earlier) {
  std::vector<Row> rows;
  const bool has_racks =
      std::ranges::any_of(nodes, [](const NodeStatus& node) { return !node.rack.empty(); });
  const auto add = [&](Row row, const Row& more, const std::string& rack) {
    if (has_racks) row.insert(row.begin() + 2, rack.empty() ? "-" : Escaped(rack));
    row.insert(row.end(), more.begin(), more.end());
    rows.push_back(std::move(row));
  };
  add({"NODE", "HOST", "STATE", "ROLE", "MEMORY", "FLASH"},
      earlier != nullptr ? Row{"IN", "OUT", "SPILL", "REPAIR"} : Row{"ADDRESS", "PID"}, "RACK");
  for (const NodeStatus& node : nodes) {
    const bool silent = !node.up && node.state != NodeState::kDead;
    const char* const role = node.voter ? "voter" : "-";
    add({std::to_string(node.id), Escaped(node.host),
         std::string(silent ? "silent" : StateName(node.state)), node.leader ? "leader" : role,
         node.up ? Share(node.usage.memory_used, node.usage.memory_capacity) : "-",
         node.up ? Share(node.usage.flash_used, node.usage.flash_capacity) : "-"},
        earlier != nullptr ? Traffic(node, *earlier)
                           : Row{Escaped(node.address), std::to_string(node.pid)},
        node.rack);
  }
  return Table(rows);
}

}  // namespace

std::string StatusText(const ClusterStatus& status, const EarlierStatus* earlier) {
  return fmt::format("{}\n{}\n{}{}{}", Health(status), Holdups(status), BufferTable(status.buffers),
                     SubscriptionTable(status.streams), NodeTable(status.nodes, earlier));
}

}  // namespace sluice::cli
