// Timeouts, spilling and repair, as the leader and the nodes report them.
#include <algorithm>
#include <ranges>

#include "core/budget/reckoning.h"
#include "core/rules/rules.h"
#include "core/steps/lifecycle.h"
#include "core/steps/losses.h"
#include "core/steps/moves.h"

namespace sluice::core {
namespace {

constexpr std::size_t kSpareFences = 8;

}  // namespace

void Apply(State& state, StagedStep& staged, const Expire& expire) {
  if (staged.complete() || staged.fill.progress != expire.progress) return;
  staged.fill.expired = true;
  state.Touch(staged);
  FreeIfReleased(state, staged);
}

void Apply(State& state, StagedStep& staged, const SetLate& late) {
  if (!staged.sealed.Lacks(late.rank) || staged.fill.returns != late.returns) return;
  staged.fill.late = late.rank;
  state.Touch(staged);
}

void Apply(State& state, StagedStep& staged, const EndPins& end) {
  std::erase_if(staged.opens.pins, [&](const auto& pin) {
    const auto& [consumer, token] = pin.first;
    const bool ends = pin.second.session == end.session && end.only.value_or(token) == token;
    if (ends) staged.opens.unpinned_at[consumer] = state.index;
    return ends;
  });
  ReckonStep(state, staged);
  state.Touch(staged);
}

void Apply(State& state, StagedStep& staged, const NoteAwaitedStep& /*note*/) {
  if (!std::exchange(staged.opens.awaited, true)) state.changes->room = true;
}

void Apply(State& state, StagedStep& staged, const StartSpill& /*start*/) {
  Apply(state, staged, CopyAhead{});
  staged.flash.Offer();
  state.changes->room = true;
}

void Apply(State& state, StagedStep& staged, const CopyAhead& /*copy*/) {
  if (staged.flash.sent()) return;
  staged.flash.stage = FlashStage::kCopying;
  staged.flash.order = ++state.last_spill_order;
  for (const NodeId node : std::views::keys(staged.storage.shares))
    staged.flash.NoteUnwritten(node);
  state.CountFlashDue(staged);
  ReckonStep(state, staged);
  state.changes->steps.insert(staged.generation);
}

void Apply(State& state, StagedStep& staged, const Spilled& spilled) {
  const NodeId node = spilled.node.node;
  const Share share = staged.ShareOf(node);
  if (state.FindNode(spilled.node) == nullptr || share.bytes != spilled.bytes) return;
  state.SetShare(staged, node, {share.bytes, share.bytes, share.evicted});
  state.changes->room = true;
  staged.flash.ClearUnwritten(node);
  // What was written off is on no flash, unless on its old holder's.
  if (staged.flash.owed.contains(node) && spilled.as_of >= staged.storage.moved_at &&
      !staged.storage.lost) {
    staged.flash.ClearDebt(node);
    ForgetLeftCopiesIfSynced(staged);
    state.changes->steps.insert(staged.generation);  // It may have come after an Unspilled.
  }
  ReckonStep(state, staged);
}

void Apply(State& state, StagedStep& staged, const CopyGone& report) {
  if (state.FindNode(report.node) == nullptr || !staged.storage.shares.contains(report.node.node))
    return;
  staged.flash.NoteUnwritten(report.node.node);
  ReckonStep(state, staged);
  state.changes->steps.insert(staged.generation);  // It may have come after the next Spilled.
}

void Apply(State& state, StagedStep& staged, const Unspilled& report) {
  const NodeId node = report.node.node;
  const std::uint64_t on_flash = report.on_flash_bytes;
  if (state.FindNode(report.node) == nullptr || on_flash >= OnFlash(staged, node)) return;
  const Share share = staged.ShareOf(node);
  state.SetShare(staged, node, {share.bytes, std::max(on_flash, share.evicted), share.evicted});
  staged.flash.NoteOwed(node, state.index).bytes =
      share.evicted - std::min(on_flash, share.evicted);
  ReckonStep(state, staged);
  state.changes->steps.insert(staged.generation);
}

// The share then counts as evicted, though no more of it than before counts as on flash.
void Apply(State& state, StagedStep& staged, const NoneInMemory& report) {
  const NodeId node = report.node.node;
  const Share share = staged.ShareOf(node);
  if (state.FindNode(report.node) == nullptr || share.resident() == 0) return;
  if (!staged.flash.sent() || !staged.MayLeaveMemory()) return;
  const std::uint64_t unsynced = share.bytes - OnFlash(staged, node);
  state.SetShare(staged, node, {share.bytes, share.bytes, share.bytes});
  staged.flash.NoteOwed(node, state.index).bytes = unsynced;
  staged.flash.Offer();
  ReckonStep(state, staged);
  state.changes->room = true;
  state.changes->steps.insert(staged.generation);
}

void Apply(State& state, StagedStep& staged, const Shed& shed) {
  if (state.FindNode(shed.node) == nullptr || shed.how == SheddingOf(staged, shed.node.node))
    return;
  staged.storage.shedding[shed.node.node] = shed.how;
  ReckonStep(state, staged);
  state.changes->steps.insert(staged.generation);
}

void Apply(State& state, StagedStep& staged, const Searched& searched) {
  const Node* node = state.FindNode(searched.node);
  if (node == nullptr || node->dead || staged.storage.moved_at > searched.as_of) return;
  staged.flash.copies_left_on.erase(searched.node.node);
  staged.flash.copies_left_on.shrink_to_fit();
  ReckonStep(state, staged);
}

void Apply(State& state, StagedStep& staged, const AskAfterPut& question) {
  state.changes->uncommitted.push_back({staged.generation, question.put, false});
  state.changes->steps.insert(staged.generation);
}

void Apply(State& state, StagedStep& staged, const StillReceiving& answer) {
  state.changes->uncommitted.push_back({staged.generation, answer.put, true});
  state.changes->steps.insert(staged.generation);
}

void Apply(State& state, StagedStep& staged, const Fence& fence) {
  if (staged.complete() || staged.contents.placements.Has(fence.put)) return;
  // Ranks may retry without end. Fencing all at once costs each of them one more attempt at most,
  // which leaves room in the list for them to succeed.
  if (staged.fences.puts.size() >= kSpareFences + 3 * staged.sealed.members.size()) {
    staged.fences.puts.clear();
    staged.fences.all_before = state.index;
  }
  staged.fences.puts.insert(fence.put);
  ReckonStep(state, staged);
  state.changes->steps.insert(staged.generation);
}

// What is left stays readable, and so keeps its room. But it can now be spilled and evicted like
// any other step, since no node waits for the rest.
void Apply(State& state, StagedStep& staged, const WriteOff& loss) {
  Node* const witness = state.FindNode(loss.node);
  if (witness == nullptr || staged.storage.moved_at > loss.as_of) return;
  if (!CheckNoCopiesLeft(state, staged)) {
    staged.flash.left_copies = LeftCopies::kNeeded;
    return;
  }
  staged.storage.lost = true;
  const Share share = staged.ShareOf(loss.node.node);
  if (share.bytes == loss.share_bytes && loss.left_bytes <= staged.contents.stored_bytes) {
    const std::uint64_t left = loss.left_bytes;
    state.SetShare(staged, loss.node.node,
                   {left, std::min(share.spilled, left), std::min(share.evicted, left)});
    if (left > share.bytes) {
      staged.storage.moved_at = state.index;  // Other nodes may now be able to rebuild theirs.
      staged.flash.NoteUnwritten(loss.node.node);
      if (staged.flash.sent()) state.disk_due = state.index;
      NoteRegained(staged);
    }
  }
  // The mark then rests on this node's word, until it next says that it lacks nothing.
  if (staged.storage.lost && NothingWrittenOff(staged)) {
    witness->repair.lacking = true;
    witness->repair_reported_at = state.index;
  }
  ReckonStep(state, staged);
  state.Touch(staged);
}

}  // namespace sluice::core
