#include "node/health/slow_node_policy.h"

#include <spdlog/spdlog.h>

#include <array>
#include <set>

#include "base/text.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

// One watcher's word could be about its own link.
constexpr std::size_t kLeastComplaints = 2;
// How long a node stays shunned after the last complaint, by the number of its relapses.
constexpr auto kHolds = std::to_array<Duration>({1s, 4s, 16s, 60s});
// Falling sick again within this long of being taken back is a relapse.
constexpr Duration kProbation = 30s;
// The node's own threads are to blame if they wait for at least this part of what its answers take.
constexpr int kStarvedPart = 8;
// A delay is harmless up to this part of the time that a step takes, since a step waits for the
// node only a few times in a row. See journal/sick-nodes.md.
constexpr int kHarmlessPart = 16;
constexpr Duration kLongestHarmless = 250ms;
constexpr std::uint64_t kOverworkFactor = 2;
constexpr std::uint64_t kBehindFactor = 4;
constexpr std::uint64_t kIdleBytesPerS = 8 * kMiB;
// How many domains may well be sick at once: this many, and one more for each so many.
constexpr std::size_t kLeastPlausibleSick = 3;
constexpr std::size_t kDomainsPerSickOne = 64;
constexpr int kStandOutFactor = 3;
// Complaints that go on for longer are of no passing peak.
constexpr Duration kLongestPeak = 3s;

Duration HoldOf(const wire::Verdict& verdict) {
  return kHolds[std::min<std::size_t>(verdict.relapses, kHolds.size() - 1)];
}

}  // namespace

SlowNodePolicy::SlowNodePolicy(const core::Overview& state, std::uint64_t term,
                               wire::Shunning earlier, Instant now)
    : state_(state),
      term_(term),
      ring_(state),
      ring_version_(state.map_version),
      began_at_(now),
      shunning_(std::move(earlier)) {
  for (const wire::Verdict& verdict : shunning_.verdicts) {
    records_[verdict.node.node] = {verdict, now, now};
  }
}

void SlowNodePolicy::Hear(NodeId watcher, wire::Complaints complaints, Instant now) {
  testimonies_[watcher] = {std::move(complaints.all), now};
}

void SlowNodePolicy::Hear(const wire::Heartbeat& heartbeat, Instant now) {
  if (heartbeat.node < readings_.size()) readings_[heartbeat.node] = {heartbeat.vitals, now};
}

bool SlowNodePolicy::Review(const StepTimes& steps, Instant now) {
  readings_.resize(state_.nodes.size());
  if (std::exchange(ring_version_, state_.map_version) != state_.map_version) {
    ring_ = WatchRing(state_);
  }
  std::erase_if(testimonies_,
                [now](const auto& entry) { return now - entry.second.heard_at > kComplaintLasts; });
  std::set<NodeId> accused;
  for (const auto& [watcher, testimony] : testimonies_) {
    for (const wire::Complaint& one : testimony.complaints) accused.insert(one.node.node);
  }
  std::vector<wire::Verdict> slow;
  for (const NodeId node : accused) {
    const wire::Verdict finding = Weigh(node, now);
    if (finding.ailment == Ailment::kNone ||
        finding.wait - finding.usual < LeastHarmfulDelay(node, steps, now)) {
      continue;
    }
    if (finding.ailment == Ailment::kSilent) {
      Convict(finding, now);
    } else {
      slow.push_back(finding);
      waits_[state_.nodes[node].domain].Note(finding.wait, now);
    }
  }
  const Duration bar = slow.empty() ? Duration() : BarAmongTheAccused(now);
  for (const wire::Verdict& finding : slow) {
    if (finding.wait >= bar) Convict(finding, now);
  }

  // A new process starts with a clean record.
  std::erase_if(records_, [&](const auto& entry) {
    const auto& [verdict, sick_at, sick_since] = entry.second;
    const core::Node* node = state_.FindNode(verdict.node);
    return node == nullptr || !OnTrial(verdict.node.node, now) || node->removed ||
           now - sick_at > HoldOf(verdict) + kProbation;
  });
  for (auto& [node, record] : records_) {
    Ailment& ailment = record.verdict.ailment;
    if (ailment == Ailment::kNone || now - record.sick_at <= kComplaintLasts / 2) continue;
    ailment = now - record.sick_at > HoldOf(record.verdict) ? Ailment::kNone : Ailment::kMending;
    if (ailment == Ailment::kNone) spdlog::info("node {} is taken back", node);
  }
  return Publish();
}

std::vector<Receipt> SlowNodePolicy::Unreachable(Instant now) const {
  std::vector<Receipt> nodes;
  for (const wire::Verdict& verdict : shunning_.verdicts) {
    const core::Node* node = state_.FindNode(verdict.node);
    if (node != nullptr && !node->dead && verdict.ailment == Ailment::kSilent &&
        verdict.wait > Timeouts(state_).dead && Talks(verdict.node.node, now)) {
      nodes.push_back(verdict.node);
    }
  }
  return nodes;
}

bool SlowNodePolicy::MayBeOnlyLoad(NodeId node, Instant now) const {
  const auto found = records_.find(node);
  if (found == records_.end()) return false;
  const Record& record = found->second;
  if (record.verdict.ailment == Ailment::kSilent ||
      record.sick_at - record.sick_since >= kLongestPeak) {
    return false;
  }
  const auto is_late_too = [&](const wire::Vitals& vitals) {
    return 2 * kStarvedPart * vitals.lateness >= record.verdict.wait;
  };
  const bool others_were_shunned = records_.size() > 1;
  return others_were_shunned || Most(is_late_too, now);
}

bool SlowNodePolicy::Talks(NodeId node, Instant now) const {
  const Instant heard_at = node < readings_.size() ? readings_[node].heard_at : began_at_;
  return now - std::max(heard_at, began_at_) < Timeouts(state_).in_touch;
}

// A dead node is avoided anyway. But one that talks would rejoin, unless it is kept listed.
bool SlowNodePolicy::OnTrial(NodeId node, Instant now) const {
  return !state_.nodes[node].dead || (shunning_.Silent(node) && Talks(node, now));
}

wire::Verdict SlowNodePolicy::Weigh(NodeId node, Instant now) const {
  std::vector<wire::Complaint> complaints;
  std::size_t watchers = 0;
  for (const NodeId watcher : ring_.WatchersOf(node)) {
    if (state_.nodes[watcher].dead || shunning_.Silent(watcher)) continue;
    ++watchers;
    const auto testimony = testimonies_.find(watcher);
    if (testimony == testimonies_.end()) continue;
    const std::vector<wire::Complaint>& all = testimony->second.complaints;
    const auto complaint = std::ranges::find_if(all, [&](const wire::Complaint& one) {
      return one.node.node == node && state_.FindNode(one.node) != nullptr;
    });
    if (complaint == all.end()) continue;
    complaints.push_back(*complaint);
    // A watcher would have said at once if the silence had ended.
    if (complaint->silent) complaints.back().wait += now - testimony->second.heard_at;
  }
  const std::size_t needed = std::max(watchers / 2 + 1, kLeastComplaints);
  if (complaints.size() < needed || !OnTrial(node, now) || Overworked(node, now)) return {};

  std::ranges::sort(complaints, std::greater(), &wire::Complaint::wait);
  const wire::Complaint& agreed = complaints[needed - 1];
  const bool starved = kStarvedPart * readings_[node].vitals.lateness >= agreed.wait;
  Ailment ailment = starved ? Ailment::kStarved : Ailment::kSlowLink;
  if (std::cmp_greater_equal(std::ranges::count(complaints, true, &wire::Complaint::silent),
                             needed)) {
    ailment = Ailment::kSilent;
  }
  return {agreed.node, ailment, agreed.wait, agreed.usual};
}

// Under load, a machine that is a little slower than the rest has far longer queues, and yet does
// its share. Analysis may hold a step open while it computes, so only payload shows that it reads.
Duration SlowNodePolicy::LeastHarmfulDelay(NodeId node, const StepTimes& steps, Instant now) const {
  if (FallsBehind(node, now)) return {};
  const bool busy = readings_[node].vitals.steady_bytes_per_s > kIdleBytesPerS;
  const Duration step = std::max(steps.filling, busy ? steps.reading : Duration());
  return std::min(step / kHarmlessPart, kLongestHarmless);
}

// A node that serves far more than the others is slow for a good reason. Rebuilding its fragments
// from parity would give each of them as much to do.
//
// Complaints outlast a burst, so its steady rate excuses it too. That excuse is safe to keep
// through a gap in its heartbeats: a node that was only as busy as the rest does not have it.
bool SlowNodePolicy::Overworked(NodeId node, Instant now) const {
  const auto stands_out = [&](std::uint64_t wire::Vitals::*rate, Duration freshness) {
    const auto far_less_busy = [&](const wire::Vitals& other) {
      return kOverworkFactor * other.*rate + kIdleBytesPerS < readings_[node].vitals.*rate;
    };
    return now - readings_[node].heard_at < freshness && Most(far_less_busy, now);
  };
  return stands_out(&wire::Vitals::burst_bytes_per_s, 2 * Timeouts(state_).heartbeat_period) ||
         stands_out(&wire::Vitals::steady_bytes_per_s, kComplaintLasts);
}

// A lossy link loses far more in throughput than its delay suggests.
bool SlowNodePolicy::FallsBehind(NodeId node, Instant now) const {
  const auto far_busier = [&own = readings_[node].vitals](const wire::Vitals& other) {
    return other.burst_bytes_per_s > kBehindFactor * own.burst_bytes_per_s + kIdleBytesPerS &&
           other.steady_bytes_per_s > kBehindFactor * own.steady_bytes_per_s + kIdleBytesPerS;
  };
  return Most(far_busier, now);
}

bool SlowNodePolicy::Most(const std::function<bool(const wire::Vitals&)>& holds,
                          Instant now) const {
  const auto count = std::ranges::count_if(readings_, [&](const Reading& reading) {
    return now - reading.heard_at < kComplaintLasts && holds(reading.vitals);
  });
  return 2 * count > std::ranges::count(state_.nodes, false, &core::Node::removed);
}

// Sickness is rare. When many domains have lately been found slow, the cause is load on machines
// that are not quite alike, and a node must stand out even among those.
Duration SlowNodePolicy::BarAmongTheAccused(Instant now) const {
  std::set<NodeId> domains;
  for (const core::Node& node : state_.nodes) {
    if (!node.removed) domains.insert(node.domain);
  }
  const std::size_t plausible = kLeastPlausibleSick + domains.size() / kDomainsPerSickOne;
  std::vector<Duration> waits;
  for (const auto& [domain, peak] : waits_) waits.push_back(peak.At(now));
  std::ranges::sort(waits, std::greater());
  return waits.size() > plausible ? kStandOutFactor * waits[plausible] : Duration();
}

void SlowNodePolicy::Convict(const wire::Verdict& finding, Instant now) {
  const auto [entry, first] = records_.try_emplace(finding.node.node);
  const wire::Verdict before = entry->second.verdict;
  const bool anew = before.ailment == Ailment::kNone;
  const bool goes_on = !anew && before.ailment != Ailment::kMending;
  entry->second = {finding, now, goes_on ? entry->second.sick_since : now};
  entry->second.verdict.relapses = before.relapses + (anew && !first ? 1 : 0);
  if (!anew) return;
  spdlog::warn("node {} is shunned: {}", finding.node.node,
               DescribeAilment(finding.ailment, finding.wait, finding.usual));
}

bool SlowNodePolicy::Publish() {
  std::vector<wire::Verdict> verdicts;
  for (const auto& [node, record] : records_) {
    if (record.verdict.ailment != Ailment::kNone) verdicts.push_back(record.verdict);
  }
  const auto gist = [](const wire::Verdict& one) { return std::pair(one.node.node, one.ailment); };
  const bool changed = !std::ranges::equal(verdicts, shunning_.verdicts, {}, gist, gist);
  shunning_.verdicts = std::move(verdicts);
  // A new leader's list supersedes any of an earlier one's that it never heard of.
  if (!changed && shunning_.version.first == term_) return false;
  shunning_.version = {term_, shunning_.version.second + 1};
  return true;
}

}  // namespace sluice::node
