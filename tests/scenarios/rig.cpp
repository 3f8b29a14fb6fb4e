#include "scenarios/rig.h"

#include <algorithm>

#include "base/small_puts.h"
#include "core/cluster/room.h"
#include "core/membership/membership.h"
#include "core/sums.h"
#include "core/windows/thrift.h"
#include "protocol/declaration.h"

namespace sluice::test {
namespace {

constexpr Duration kTick = 50ms;

core::State Found(const RigOptions& options) {
  std::vector<core::NodeInfo> founders;
  founders.reserve(options.nodes);
  for (NodeId id = 0; id < options.nodes; ++id) {
    founders.push_back({.id = id,
                        .incarnation = Incarnation{id + 1U},
                        .host = fmt::format("host{}", id),
                        .memory_bytes = options.memory_bytes,
                        .flash_bytes = options.flash_bytes,
                        .ledger_bytes = options.ledger_bytes,
                        .lends = options.lends});
  }
  core::State state = core::Genesis({}, founders);
  state.index = 1;
  state.on_disk = std::numeric_limits<LogIndex>::max();  // Its disks take no time.
  state.changes = {};
  return state;
}

std::vector<NodeId> Place(const core::State& state, const Striping& striping) {
  std::vector<std::pair<std::uint64_t, NodeId>> by_load;
  for (const core::Node& node : state.nodes) {
    if (TakesPuts(node.state())) by_load.emplace_back(node.resident_bytes, node.info.id);
  }
  std::vector<NodeId> nodes;
  for (std::uint64_t fragment = 0; fragment < striping.fragments(); ++fragment) {
    if (fragment % striping.width() == 0) std::ranges::sort(by_load);
    auto& [load, node] = by_load.at(fragment % striping.width());
    load += striping.Span(fragment);
    nodes.push_back(striping.Span(fragment) > 0 ? node : kNoNode);
  }
  return nodes;
}

}  // namespace

Declaration StepOf(std::uint64_t bytes, std::uint32_t participants, std::uint32_t consumers) {
  return {.arrays = {{"bytes", DType::kUint8, {bytes}}},
          .participants = participants,
          .consumers = {{"analysis", consumers}}};
}

core::Declare DeclareOf(Step step, const Declaration& declaration) {
  return {step, core::Named<Declaration>{core::DigestOfDeclaration(declaration), declaration}};
}

Rig::Rig(const RigOptions& options) : ledger_(Found(options)) {}

const core::Stream& Rig::StreamOf(const std::string& name) const {
  static const core::Stream kUnknown;
  const core::Stream* stream = state().FindStream(name);
  return stream != nullptr ? *stream : kUnknown;
}

const core::StagedStep* Rig::Find(const std::string& stream, Step step) const {
  return state().FindLive(StreamOf(stream), step);
}

Receipt Rig::ReceiptOf(NodeId node) const {
  return {node, state().nodes.at(node).info.incarnation};
}

core::Command Rig::About(const std::string& stream, core::StreamCommand::Action action) const {
  return core::StreamCommand{stream, StreamOf(stream).epoch(), std::move(action)};
}

core::Commit Rig::Store(const std::string& stream, const Slice& slice) {
  core::Commit commit{slice.step, slice.rank, slice.seal};
  const core::StagedStep* staged = Find(stream, slice.step);
  if (staged != nullptr) {
    commit.generation = staged->generation;
    commit.declared = staged->declared.low;
  }
  if (slice.first == slice.end) return commit;
  core::Layout layout;
  core::Append(layout, 0, 1, {{slice.first}, {slice.end - slice.first}});
  commit.layout = core::Pack(layout);
  commit.contents = DigestOf(Encode(slice.contents));

  const StripePolicy policy = core::PolicyInUse(state());
  const std::uint64_t bytes = core::BytesOf(layout);
  const bool finely = staged != nullptr && core::MustCutFinely(state(), *staged, bytes);
  const Striping striping = (finely ? FinestStriping : Striping::For)(
      bytes, DataFragmentsFor(policy, core::LiveDomains(state())), policy);
  commit.placement = core::Pack(Placement{PutId{++last_id_}, striping, Place(state(), striping)});
  for (const core::Node& node : state().nodes) commit.receipts.push_back(ReceiptOf(node.info.id));
  return commit;
}

core::Join Rig::Restart(NodeId node) {
  silent.erase(node);
  core::Join join{state().nodes.at(node).info, ReceiptOf(node).incarnation};
  join.node.incarnation = Incarnation{++last_id_};
  return join;
}

core::Outcome Rig::Apply(std::vector<core::Command> commands) {
  const core::Batch batch{kOrigin, state().index, std::move(commands)};
  const Bytes entry = core::EntryOf({Encode(batch)});
  const core::Applied applied = ledger_.ApplyEntry(entry, kOrigin);
  // A larger ledger is counted less often, so that no test's time grows with its square.
  const std::size_t records = state().streams.size() + state().steps.size() + state().nodes.size();
  if (state().index % (1 + records / 32) == 0) {
    const std::string wrong = core::WrongSums(state());
    Check(wrong.empty(), wrong);
  }
  warden_.OnChanges(applied.changes);
  if (on_applied) on_applied(batch.commands, entry, applied);
  return applied.answered.at(0).outcomes.back();
}

void Rig::Advance(Duration time) {
  for (; time > Duration::zero(); time -= kTick) {
    warden_.Advance(std::min(time, kTick));
    for (const core::Node& node : state().nodes) {
      clients.node = node.info.id;
      clients.incarnation = node.info.incarnation;
      if (!silent.contains(node.info.id)) warden_.Hear(clients);
    }
    if (auto overdue = warden_.Review({}); !overdue.empty()) Apply(std::move(overdue));
    CopyToFlash();
  }
}

void Rig::CopyToFlash() {
  std::vector<core::Command> reports;
  for (const auto& [generation, staged] : state().steps) {
    if (!staged.flash.sent() || !staged.MayLeaveMemory()) continue;
    for (const auto& [node, share] : staged.storage.shares) {
      if (share.spilled == share.bytes || silent.contains(node) || slow_to_spill.contains(node))
        continue;
      reports.emplace_back(
          core::StepCommand{generation, core::Spilled{ReceiptOf(node), share.bytes}});
    }
  }
  if (!reports.empty()) Apply(std::move(reports));
}

}  // namespace sluice::test
