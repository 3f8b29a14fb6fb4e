#include "core/recovery/withheld_steps.h"

#include <ranges>

#include "core/budget/dormancy.h"
#include "core/budget/metadata_room.h"
#include "core/budget/pools.h"
#include "core/budget/reckoning.h"
#include "core/records/metadata.h"
#include "core/streams/doubt.h"

namespace sluice::core {
namespace {

// The leader would repeat these for as long as they were refused.
bool OnlyTidiesUp(const StreamCommand::Action& action) {
  return std::holds_alternative<SetLost>(action) ||
         std::holds_alternative<WithdrawWriter>(action) ||
         std::holds_alternative<LapseClaim>(action) || std::holds_alternative<EndHold>(action);
}

// The nodes have kept only its files, and each has yet to say what it finds of them.
void CountAsOwedToFlash(State& state, StagedStep& staged) {
  staged.flash.Offer();
  staged.flash.order = ++state.last_spill_order;
  for (const auto& [node, share] : std::exchange(staged.storage.shares, {})) {
    state.SetShare(staged, node, {share.bytes, share.bytes, share.bytes});
    staged.flash.NoteOwed(node, state.index).bytes = share.bytes;
  }
}

void TakeOverStep(State& state, StagedStep taken, TakenTilings& tilings) {
  const Generation generation = taken.generation;
  const auto [entry, is_new] = state.steps.emplace(generation, std::move(taken));
  Check(is_new, "a salvage leaves the generations of the missing disks free");
  StagedStep& staged = entry->second;
  TakeIntoPools(state, staged, tilings);
  state.metadata_bytes += staged.metadata.own + staged.metadata.puts;
  state.index_bytes += staged.metadata.index;
  staged.storage.moved_at = state.index;
  CountAsOwedToFlash(state, staged);
  ReckonStep(state, staged);
  state.Touch(staged);
}

void TakeOverStream(State& state, State& earlier, const std::string& name, TakenTilings& tilings) {
  if (state.dormant.Find(name) != nullptr) EndDormancy(state, name);
  Stream& stream = state.streams[name];
  Check(stream.steps.live.empty(), "a stream that waits for disks has no steps");
  while (!stream.steps.remembered.empty())
    ForgetRemembered(state, stream.steps.remembered.begin()->second);
  Stream replaced = std::exchange(stream, std::move(earlier.streams.at(name)));
  // This state's sums have counted these.
  stream.metadata_bytes = replaced.metadata_bytes;
  stream.dormancy.finished_at = replaced.dormancy.finished_at;
  stream.room = replaced.room;
  stream.steps.remembered.clear();
  for (const Generation generation : std::views::values(stream.steps.live)) {
    TakeOverStep(state, std::move(earlier.steps.at(generation)), tilings);
  }
  if (stream.epochs.era != state.era) SalvageRecord(state, stream);
  stream.disk.due = state.index;
  ReckonStream(state, name, stream);
  state.changes->streams.insert(name);
}

void TakeOverHandedBack(State& state, State earlier) {
  state.disk_due = state.rearranged_at = state.index;
  // Until a node that only the missing disks knew joins again, it is like one that was removed.
  if (state.nodes.size() < earlier.nodes.size()) {
    state.nodes.resize(earlier.nodes.size());
    ++state.map_version;
    state.changes->nodes = true;
  }
  TakenTilings tilings;
  for (const std::string& name : std::views::keys(earlier.streams)) {
    if (!CheckServed(state, name) && CheckServed(earlier, name)) {
      TakeOverStream(state, earlier, name, tilings);
    }
  }
  if (earlier.withheld) earlier.withheld->served.merge(state.withheld.value().served);
  state.withheld = std::move(earlier.withheld);
  // The records fitted once, and to refuse them would lose steps. New steps may have to wait.
  if (state.metadata_bytes > MetadataBudget(state)) std::ignore = BorrowForNewStream(state);
}

}  // namespace

Status CheckServed(const Overview& state, const std::string& stream) {
  if (!state.withheld || state.withheld->served.contains(stream)) return {};
  return Fail(Code::kUnavailable, "{}", WhyWithheld(state));
}

Status CheckServed(const Overview& state, const Command& command) {
  if (!state.withheld) return {};
  if (const auto* about = std::get_if<StreamCommand>(&command)) {
    return OnlyTidiesUp(about->action) ? Status() : CheckServed(state, about->stream);
  }
  const bool gives_up_files = std::holds_alternative<ForgetStreams>(command) ||
                              std::holds_alternative<Drain>(command) ||
                              std::holds_alternative<Remove>(command);
  const bool may_hide_streams = std::holds_alternative<ImportDormant>(command);
  return gives_up_files || may_hide_streams ? Fail(Code::kUnavailable, "{}", WhyWithheld(state))
                                            : Status();
}

std::string WhyWithheld(const Overview& state) {
  return fmt::format(
      "release 0.3.0 went on without the true folders of nodes {}, so only the streams that it "
      "wrote or rewound since are served. Restart those nodes with their true folders, one at a "
      "time. If the folders are gone for good, `sluice recover --accept-loss` gives up their steps",
      fmt::join(state.withheld.value().nodes, ", "));
}

Status Apply(State& state, AddEarlierEntry& add, Migration migration) {
  if (!state.withheld || state.withheld->version != add.version) return {};
  std::vector<Bytes>& entries = state.withheld->arriving[add.disk];
  if (add.position == entries.size()) entries.push_back(std::move(add.entry));
  if (entries.size() < add.entries) return {};
  return migration(state.withheld->ledger).map([&](const std::unique_ptr<EarlierLedger>& earlier) {
    State overview;
    for (const Bytes& entry : entries) earlier->Apply(entry, overview);
    TakeOverHandedBack(state, earlier->Converted());
  });
}

Status Apply(State& state, const GiveUpWithheld& /*give_up*/) {
  if (!std::exchange(state.withheld, std::nullopt)) return {};
  // Nobody is told of a loss that a reboot could take back.
  state.era_began_at = state.disk_due = state.index;
  return {};
}

}  // namespace sluice::core
