#include "harness/watcher.h"

#include <algorithm>

#include "base/text.h"

namespace sluice::bench {

void StatusHistory::Add(Nanos asked, Nanos answered, const ClusterStatus& status) {
  const bool baseline = figures_.nodes == 0;
  figures_.nodes = std::max<std::uint32_t>(figures_.nodes, status.nodes.size());
  if (baseline) {
    figures_.data_fragments = status.data_fragments;
    figures_.parity_fragments = status.parity_fragments;
  }

  std::uint64_t memory_used = 0;
  for (const NodeStatus& node : status.nodes) {
    AddNode(node, baseline);
    memory_used += node.usage.memory_used;
  }
  figures_.peak_memory_used = std::max(figures_.peak_memory_used, memory_used);

  // Bytes on their way in or out are in memory but not live, so of equal peaks the quietest counts.
  std::uint64_t live = 0;
  std::uint64_t least_stored = 0;  // If less is in use, some of those steps have left memory.
  for (const BufferStatus& buffer : status.buffers) {
    if (buffer.memory_bytes == 0) continue;
    live += buffer.written_bytes;
    least_stored +=
        std::min(buffer.written_bytes, std::max(buffer.memory_bytes, buffer.flash_bytes));
  }
  const bool higher =
      live > figures_.peak_live_bytes ||
      (live == figures_.peak_live_bytes && memory_used < figures_.memory_at_peak_live);
  if (higher && memory_used >= least_stored) {
    figures_.peak_live_bytes = live;
    figures_.memory_at_peak_live = memory_used;
  }

  std::vector<Spell>& spells = figures_.unprotected;
  const bool was_protected = spells.empty() || spells.back().ended != 0;
  if (was_protected && !status.is_protected) spells.push_back({.began = asked});
  if (!was_protected && status.is_protected) spells.back().ended = answered;
}

void StatusHistory::AddNode(const NodeStatus& node, bool baseline) {
  if (baseline) at_baseline_[node.id] = node;
  const NodeStatus& before = at_baseline_[node.id];
  if (node.times_declared_dead > before.times_declared_dead) {
    figures_.declared_dead[node.id] = node.times_declared_dead - before.times_declared_dead;
  }
  if (!node.up) return;
  figures_.node_peak_rss_bytes = std::max(figures_.node_peak_rss_bytes, node.usage.peak_rss_bytes);
  const NodeStatus last = std::exchange(last_answers_[node.id], node);
  // A process that is older than the run counts from its first answer, however late that comes.
  if (!last.up && node.pid == before.pid) return;
  for (const auto counter :
       {&NodeUsage::received_bytes, &NodeUsage::sent_bytes, &NodeUsage::spilled_bytes,
        &NodeUsage::flash_read_bytes, &NodeUsage::flash_errors, &NodeUsage::repaired_bytes}) {
    const bool restarted = node.pid != last.pid || node.usage.*counter < last.usage.*counter;
    figures_.totals.*counter += node.usage.*counter - (restarted ? 0 : last.usage.*counter);
  }
}

Result<ClusterStatus> Watcher::Look() {
  const std::scoped_lock one_at_a_time(looking_);
  const Nanos asked = board_.Now();
  Result<ClusterStatus> status = client_.GetStatus(10s);
  if (status) {
    const std::scoped_lock lock(mutex_);
    history_.Add(asked, board_.Now(), *status);
  }
  return status;
}

void Watcher::Watch(Timeout least_interval) {
  if (least_interval == 0ms) return;
  constexpr Timeout kIntervalPerNode = 4ms;
  const Timeout pause = std::max<Timeout>(least_interval, figures().nodes * kIntervalPerNode);
  while (board_.Sleep(pause)) std::ignore = Look();
}

ClusterFigures Watcher::figures() const {
  const std::scoped_lock lock(mutex_);
  return history_.figures();
}

std::string DescribeHoldUp(const ClusterStatus& status, std::string_view stream) {
  if (!status.has_quorum) return "no quorum: " + Escaped(status.awaiting);
  constexpr std::size_t kMostListed = 4;
  std::vector<std::string> notes;
  for (const BufferStatus& buffer : status.buffers) {
    if (buffer.stream != stream || notes.size() == kMostListed) continue;
    std::string note = fmt::format("step {} is {}", buffer.step, StateName(buffer.state));
    if (!buffer.waiting_for.empty()) note += fmt::format(" ({})", Escaped(buffer.waiting_for));
    if (!buffer.missing.empty()) {
      note += fmt::format(", without {} producers such as {}", buffer.missing_count,
                          buffer.missing.front().rank);
    }
    notes.push_back(std::move(note));
  }
  if (!status.is_protected) notes.emplace_back("the cluster is not protected");
  return notes.empty() ? "no step is held" : fmt::format("{}", fmt::join(notes, "; "));
}

}  // namespace sluice::bench
