#include "sim/plan.h"

#include <fmt/chrono.h>

#include <utility>

#include "core/cluster/room.h"
#include "core/membership/membership.h"
#include "protocol/declaration.h"
#include "sim/dataset.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

Duration DrawSpan(Rng& rng, std::initializer_list<Duration> choices) { return rng.OneOf(choices); }

StreamPlan DrawStream(Rng& rng, std::string name, Duration storm, bool whole_puts) {
  StreamPlan stream{.name = std::move(name), .steps = rng.Between(2, 10)};
  stream.puts_per_rank = rng.OneOf({1U, 1U, 2U});
  stream.declare_percent = rng.OneOf({0U, 100U, 100U});
  stream.late_percent = rng.OneOf({0U, 0U, 4U});
  stream.holes = rng.Percent(20);
  const Duration even_pace = 2 * storm / static_cast<int>(stream.steps);
  stream.producer_pace = DrawSpan(rng, {5ms, even_pace / 4, even_pace});
  stream.consumer_pace = DrawSpan(rng, {even_pace / 4, even_pace, even_pace});

  Declaration& declaration = stream.declaration;
  declaration.participants = rng.Between(1, 4);
  declaration.fill_timeout = rng.OneOf<Timeout>({1s, 2s, 5s});
  declaration.queue_limit = rng.OneOf({0U, 0U, 0U, 2U});
  for (std::uint64_t array = rng.Between(1, 3); array > 0; --array) {
    declaration.arrays.push_back({
        .name = fmt::format("a{}", array),
        .dtype = DType::kUint32,
        .shape = {rng.Between(3, 40), rng.Between(1, rng.OneOf({8U, 300U, 700U}))},
        .fill = stream.holes ? FillValue(kFill) : Bytes(),
    });
  }
  for (std::uint64_t group = rng.Between(1, 2); group > 0; --group) {
    declaration.consumers.push_back({fmt::format("g{}", group), rng.OneOf({1U, 1U, 2U, 3U})});
  }
  Rng aside(HashOf(Rng(rng).Next()));  // It leaves the seed's other draws as they are.
  stream.lists = aside.OneOf({Lists::kNone, Lists::kNone, Lists::kRows, Lists::kPoints});
  stream.steps_per_cut = aside.OneOf({1U, 3U, 100U});
  stream.subscribers = aside.OneOf({0U, 0U, 0U, 0U, 1U, 1U, 2U});
  if (stream.subscribers == 1 && aside.Percent(40)) declaration.consumers.clear();
  stream.packs = aside.Percent(50);
  if (!declaration.consumers.empty()) stream.workers = aside.OneOf({0U, 0U, 0U, 0U, 2U, 3U});
  if (stream.workers > 0 && stream.subscribers == 0 && aside.Percent(30)) {
    declaration.consumers.clear();
  }
  stream.piecewise = !whole_puts && aside.Percent(30);
  for (std::uint64_t more = stream.piecewise ? aside.Below(6) : 0; more > 0; --more) {
    ArraySpec array = declaration.arrays.front();
    array.name = fmt::format("b{}", more);
    array.shape = {aside.Between(3, 12), aside.Between(1, 8)};
    declaration.arrays.push_back(std::move(array));
  }
  return stream;
}

void DrawCluster(Rng& rng, Plan& plan) {
  plan.nodes = rng.OneOf({3U, 3U, 4U, 4U, 5U, 5U, 6U, 6U, 7U});
  if (rng.Percent(1)) plan.nodes = rng.Between(17, 20);  // Past one level of the feed tree.
  plan.nodes_per_host = plan.nodes >= 6 && rng.Percent(50) ? 2 : 1;
  const bool many_domains = DivideUp(plan.nodes, plan.nodes_per_host) >= 5;
  plan.policy = {.data = rng.OneOf({1U, 2U, 8U, 8U}),
                 .parity = many_domains && rng.Percent(40) ? 2U : 1U,
                 .min_fragment_bytes = kBlockBytes,
                 .max_fragment_bytes = rng.OneOf({4096U, 8192U, 16384U})};
  plan.link = {.latency = DrawSpan(rng, {20us, 200us, 2ms}),
               .jitter = DrawSpan(rng, {20us, 500us, 5ms}),
               .bytes_per_s = rng.OneOf({5 * kMiB, 100 * kMiB, 2 * kGiB}),
               .window_bytes = rng.OneOf({8 * kKiB, 512 * kKiB})};
  plan.post_jitter = DrawSpan(rng, {5us, 100us, 1ms});
}

// The smallest arena with which the cluster holds `steps` of its largest step.
std::uint64_t ArenaFor(const Plan& plan, std::int64_t steps) {
  for (std::uint64_t arena = 4 * plan.policy.max_fragment_bytes;;
       arena = RoundUp(arena + arena / 8, kBlockBytes)) {
    std::vector<core::NodeInfo> founders;
    for (NodeId id = 0; id < plan.nodes; ++id) {
      founders.push_back({.id = id,
                          .host = fmt::format("host{}", id / plan.nodes_per_host),
                          .memory_bytes = store::Store::Capacity(arena)});
      founders.back().rack = plan.RackOf(founders.back().host);
    }
    const core::State state = core::Genesis(plan.policy, founders);
    const auto fits = [&](const StreamPlan& stream) {
      return steps * core::ReservationFor(state, core::ExpectedBytes(stream.declaration),
                                          stream.declaration.participants) <=
             core::TotalRoom(state);
    };
    if (std::ranges::all_of(plan.streams, fits)) return arena;
  }
}

// The smallest ledger has room for a step of whole puts. A put of one array adds at most 2 KiB: its
// record, placement and index entries, a layout, and a list of boxes that no other put shares
// (core/records/metadata.cpp). A step may take 9/16 of the ledger.
std::uint64_t LedgerForPieces(const StreamPlan& stream) {
  constexpr std::uint64_t kForEachPut = 6 * kKiB;
  if (!stream.piecewise) return 0;
  const Declaration& declared = stream.declaration;
  return kForEachPut * declared.arrays.size() * declared.participants * stream.puts_per_rank;
}

// Each run leaves many kinds out, so that the rest meet more often.
std::vector<Fault> DrawFaults(Rng& rng) {
  std::vector<Fault> faults;
  const std::uint64_t percent = rng.OneOf({0U, 20U, 20U, 40U, 40U, 40U, 80U, 80U});
  for (std::size_t kind = 0; kind < kFaultKinds; ++kind) {
    const auto fault = static_cast<Fault>(kind);
    const bool rare = fault == Fault::kLosePastParity || fault == Fault::kLoseLedger;
    if (rng.Percent(rare ? percent / 4 : percent)) {
      faults.insert(faults.end(), rng.Between(1, 3), fault);
    }
  }
  return faults;
}

}  // namespace

Plan Plan::Draw(Rng& rng, bool whole_puts) {
  Plan plan;
  DrawCluster(rng, plan);
  plan.storm = DrawSpan(rng, {2s, 6s, 15s});
  plan.fault_gap = plan.storm / rng.OneOf({2, 5, 12});
  plan.faults = DrawFaults(rng);
  plan.faults_while_founding = rng.Percent(10);

  for (std::uint64_t stream = rng.OneOf({1U, 1U, 2U}); stream > 0; --stream) {
    plan.streams.push_back(DrawStream(rng, fmt::format("s{}", stream), plan.storm, whole_puts));
  }
  plan.call_timeout = rng.OneOf<Timeout>({500ms, 3s, 60s});
  plan.repeat_percent = rng.OneOf({0U, 10U, 50U});
  plan.cancel_percent = rng.OneOf({0U, 5U, 25U});
  plan.give_up_percent = rng.OneOf({0U, 0U, 30U});
  plan.overlap_percent = rng.OneOf({0U, 20U, 70U});

  plan.arena_bytes = ArenaFor(plan, rng.OneOf({2, 2, 3, 8}));
  plan.ledger_bytes = rng.OneOf({64 * kKiB, 6 * kMiB, 6 * kMiB});
  for (const StreamPlan& stream : plan.streams) plan.ledger_bytes += LedgerForPieces(stream);
  plan.flash_bytes = plan.arena_bytes * rng.OneOf({0U, 1U, 20U, 20U});
  plan.flash_bytes_per_s = plan.arena_bytes * rng.OneOf({0U, 0U, 2U, 50U});
  // Even a few nodes then relay for each other, some of them in one long chain.
  if (rng.Percent(40)) plan.tree = {.flat_nodes = 0, .fan_out = rng.Between(1, 2)};
  // Even these short logs are then compacted, so that a node that is behind needs a snapshot.
  if (rng.Percent(50)) plan.log_slack_bytes = rng.OneOf({256U, 4096U});
  Rng aside(HashOf(Rng(rng).Next()));
  plan.odd_flash = plan.flash_bytes > plan.arena_bytes && aside.Percent(30);
  if (plan.odd_flash)
    plan.faults.insert(plan.faults.end(), 1 + plan.faults.size() / 3, Fault::kOutlast);
  if (aside.Percent(30)) plan.accept_loss_after = aside.OneOf<Timeout>({0s, 5s});
  plan.reopens_writers = true;
  plan.mounts = aside.Percent(plan.flash_bytes > 0 ? 30 : 10);
  for (std::size_t more = plan.mounts ? 1 + plan.faults.size() / 6 : 0; more > 0; --more) {
    plan.faults.insert(plan.faults.end(), {Fault::kUnmount, Fault::kBootBeforeMounts});
    if (aside.Percent(30)) plan.faults.push_back(Fault::kCoverFolders);
  }
  if (aside.Percent(50)) {
    plan.catalogs = {aside.OneOf({64U, 256U, 65536U}), DrawSpan(aside, {250ms, 250ms, 2s})};
  }
  if (aside.Percent(60))
    plan.upkeep = {aside.OneOf({1U, 3U, 20U, 8192U}), 1, aside.OneOf({4U, 4U, 16U})};
  return plan;
}

void Plan::ShrinkSteps(Rng& rng) {
  policy.min_fragment_bytes = policy.max_fragment_bytes = 64 * kKiB;
  const std::uint64_t drawn = std::exchange(arena_bytes, 4 * kMiB);
  flash_bytes = flash_bytes / drawn * arena_bytes;
  flash_bytes_per_s = flash_bytes_per_s / drawn * arena_bytes;
  for (StreamPlan& stream : streams) {
    for (ArraySpec& array : stream.declaration.arrays) array.shape[1] = rng.Between(1, 16);
    stream.steps *= 4;
    stream.producer_pace /= 4;
    stream.consumer_pace /= rng.OneOf({4, 40, 40});
    stream.reads_alike = true;
  }
}

void Plan::PutInRacks(Rng& rng) {
  const bool even = rng.Percent(60);
  const std::uint32_t usual = rng.OneOf({1U, 2U, 2U, 3U});
  const std::uint32_t count = rng.OneOf({3U, 3U, 4U, 4U, 5U});
  std::uint32_t breadth_for_two = 0;
  for (std::uint32_t rack = 0; rack < count; ++rack) {
    const std::uint32_t hosts = even ? usual : rng.Between(1, 4);
    racks.insert(racks.end(), hosts, rack);
    breadth_for_two += std::min(hosts, 2U);
  }
  nodes_per_host = racks.size() <= 6 && rng.Percent(30) ? 2 : 1;
  nodes = racks.size() * nodes_per_host;
  policy.parity = breadth_for_two >= 5 && rng.Percent(40) ? 2 : 1;
  policy.survive_rack = true;
  const std::uint64_t drawn = std::exchange(arena_bytes, ArenaFor(*this, rng.OneOf({2, 3, 8})));
  flash_bytes = flash_bytes / drawn * arena_bytes;
  flash_bytes_per_s = flash_bytes_per_s / drawn * arena_bytes;
  for (std::size_t more = 1 + faults.size() / 8; more > 0; --more) {
    faults.insert(faults.end(), {Fault::kLoseRack, Fault::kLoseRack, Fault::kCutOffRack});
  }
}

std::string Plan::RackOf(const std::string& host) const {
  if (racks.empty()) return "";
  return fmt::format(
      "rack{}", racks[std::stoul(host.substr(host.find_first_of("0123456789"))) % racks.size()]);
}

std::string Plan::Describe() const {
  using std::chrono::duration_cast;
  std::string text = fmt::format(
      "{} nodes, {} a host, fan-out {}; stripes {}+{}; arena {}, ledger {}, flash {} at {}/s; "
      "latency {}; "
      "storm {}; "
      "call timeout {}",
      nodes, nodes_per_host, tree.fan_out, policy.data, policy.parity, arena_bytes, ledger_bytes,
      flash_bytes, flash_bytes_per_s, duration_cast<std::chrono::microseconds>(link.latency),
      duration_cast<Timeout>(storm), call_timeout);
  if (!racks.empty()) text += fmt::format("; hosts in racks {}", fmt::join(racks, " "));
  if (upkeep.fragments_for_help == 1)
    text += fmt::format("; {} fragments a turn", upkeep.fragments_a_turn);
  if (catalogs.longest_stay) {
    text += fmt::format("; catalogs stay {}, in pages of {}",
                        duration_cast<Timeout>(*catalogs.longest_stay), catalogs.page_bytes);
  }
  for (const StreamPlan& stream : streams) {
    text += fmt::format(
        "\n{}: {} steps of {} bytes, {} ranks x {} puts, {} groups, fill timeout {}", stream.name,
        stream.steps, core::ExpectedBytes(stream.declaration), stream.declaration.participants,
        stream.puts_per_rank, stream.declaration.consumers.size(), stream.declaration.fill_timeout);
    if (stream.packs) text += "; values that pack";
    if (stream.subscribers > 0) text += fmt::format("; {} subscribers", stream.subscribers);
    if (stream.workers > 0) text += fmt::format("; {} workers", stream.workers);
    if (stream.lists == Lists::kNone) continue;
    text += fmt::format("; lists of {} that change every {} steps",
                        stream.lists == Lists::kRows ? "rows" : "points", stream.steps_per_cut);
  }
  return text;
}

}  // namespace sluice::sim
