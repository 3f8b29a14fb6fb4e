// Timeouts, spilling and repair, as the leader and the nodes report them.
#include <algorithm>
#include <ranges>

#include "core/rules.h"
#include "core/steps/buffers.h"
#include "core/steps/losses.h"
#include "core/steps/moves.h"

namespace sluice::core {
namespace {

constexpr std::size_t kSpareFences = 8;

}  // namespace

void Apply(State& state, Buffer& buffer, const Expire& expire) {
  if (buffer.complete() || buffer.progress != expire.progress) return;
  buffer.expired = buffer.authors.run_died = true;
  state.Touch(buffer);
  FreeIfReleased(state, buffer);
}

void Apply(State& state, Buffer& buffer, const EndPins& end) {
  for (const auto& [key, holder] : buffer.pins) {
    if (holder.session == end.session) buffer.unpinned_at[key.first] = state.index;
  }
  std::erase_if(buffer.pins, [&](const auto& pin) { return pin.second.session == end.session; });
  state.Reckon(buffer);
  state.Touch(buffer);
}

void Apply(State& state, Buffer& buffer, const StartSpill& /*start*/) {
  Apply(state, buffer, CopyAhead{});
  buffer.flash.Offer();
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const CopyAhead& /*copy*/) {
  if (buffer.flash.sent()) return;
  buffer.flash.stage = FlashStage::kCopying;
  buffer.flash.order = ++state.last_spill_order;
  for (const NodeId node : std::views::keys(buffer.shares)) buffer.flash.NoteUnwritten(node);
  state.CountFlashDue(buffer);
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
}

void Apply(State& state, Buffer& buffer, const Spilled& spilled) {
  const NodeId node = spilled.node.node;
  const Share share = buffer.ShareOf(node);
  if (state.FindNode(spilled.node) == nullptr || share.bytes != spilled.bytes) return;
  state.SetShare(buffer, node, {share.bytes, share.bytes, share.evicted});
  state.changes->room = true;
  buffer.flash.ClearUnwritten(node);
  // What was written off is on no flash, unless on its old holder's.
  if (buffer.flash.owed.contains(node) && spilled.as_of >= buffer.moved_at && !buffer.lost) {
    buffer.flash.ClearDebt(node);
    ForgetLeftCopiesIfSynced(buffer);
    state.changes->buffers.insert(buffer.generation);  // It may have come after an Unspilled.
  }
  state.Reckon(buffer);
}

void Apply(State& state, Buffer& buffer, const CopyGone& report) {
  if (state.FindNode(report.node) == nullptr || !buffer.shares.contains(report.node.node)) return;
  buffer.flash.NoteUnwritten(report.node.node);
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);  // It may have come after the next Spilled.
}

void Apply(State& state, Buffer& buffer, const Unspilled& report) {
  const NodeId node = report.node.node;
  const std::uint64_t on_flash = report.on_flash_bytes;
  if (state.FindNode(report.node) == nullptr || on_flash >= OnFlash(buffer, node)) return;
  const Share share = buffer.ShareOf(node);
  state.SetShare(buffer, node, {share.bytes, std::max(on_flash, share.evicted), share.evicted});
  buffer.flash.NoteOwed(node, state.index).bytes =
      share.evicted - std::min(on_flash, share.evicted);
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
}

// The share then counts as evicted, though no more of it than before counts as on flash.
void Apply(State& state, Buffer& buffer, const NoneInMemory& report) {
  const NodeId node = report.node.node;
  const Share share = buffer.ShareOf(node);
  if (state.FindNode(report.node) == nullptr || share.resident() == 0) return;
  if (!buffer.flash.sent() || !buffer.MayLeaveMemory()) return;
  const std::uint64_t unsynced = share.bytes - OnFlash(buffer, node);
  state.SetShare(buffer, node, {share.bytes, share.bytes, share.bytes});
  buffer.flash.NoteOwed(node, state.index).bytes = unsynced;
  buffer.flash.Offer();
  state.Reckon(buffer);
  state.changes->room = true;
  state.changes->buffers.insert(buffer.generation);
}

void Apply(State& state, Buffer& buffer, const Shed& shed) {
  if (state.FindNode(shed.node) == nullptr || shed.how == SheddingOf(buffer, shed.node.node))
    return;
  buffer.shedding[shed.node.node] = shed.how;
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
}

void Apply(State& state, Buffer& buffer, const Searched& searched) {
  const Node* node = state.FindNode(searched.node);
  if (node == nullptr || node->dead || buffer.moved_at > searched.as_of) return;
  buffer.flash.copies_left_on.erase(searched.node.node);
  buffer.flash.copies_left_on.shrink_to_fit();
  state.Reckon(buffer);
}

void Apply(State& state, Buffer& buffer, const AskAfterPut& question) {
  state.changes->uncommitted.push_back({buffer.generation, question.put, false});
  state.changes->buffers.insert(buffer.generation);
}

void Apply(State& state, Buffer& buffer, const VouchForPut& answer) {
  state.changes->uncommitted.push_back({buffer.generation, answer.put, true});
  state.changes->buffers.insert(buffer.generation);
}

void Apply(State& state, Buffer& buffer, const Fence& fence) {
  if (buffer.complete() || buffer.placements.Has(fence.put)) return;
  // Ranks may retry without end. Fencing all at once costs each of them one more attempt at most,
  // which leaves room in the list for them to succeed.
  if (buffer.fenced.size() >= kSpareFences + 3 * buffer.sealed.members.size()) {
    buffer.fenced.clear();
    buffer.all_fenced_at = state.index;
  }
  buffer.fenced.insert(fence.put);
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
}

// What is left stays readable, and so keeps its room. But it can now be spilled and evicted like
// any other step, since no node waits for the rest.
void Apply(State& state, Buffer& buffer, const WriteOff& loss) {
  Node* const witness = state.FindNode(loss.node);
  if (witness == nullptr || buffer.moved_at > loss.as_of) return;
  if (!CheckNoCopiesLeft(state, buffer)) {
    buffer.flash.left_copies = LeftCopies::kNeeded;
    return;
  }
  buffer.lost = true;
  const Share share = buffer.ShareOf(loss.node.node);
  if (share.bytes == loss.share_bytes && loss.left_bytes <= buffer.stored_bytes) {
    const std::uint64_t left = loss.left_bytes;
    state.SetShare(buffer, loss.node.node,
                   {left, std::min(share.spilled, left), std::min(share.evicted, left)});
    if (left > share.bytes) {
      buffer.moved_at = state.index;  // Other nodes may now be able to rebuild theirs.
      buffer.flash.NoteUnwritten(loss.node.node);
      if (buffer.flash.sent()) state.disk_due = state.index;
      NoteRegained(buffer);
    }
  }
  // The mark then rests on this node's word, until it next says that it lacks nothing.
  if (buffer.lost && NothingWrittenOff(buffer)) {
    witness->repair.lacking = true;
    witness->repair_reported_at = state.index;
  }
  state.Reckon(buffer);
  state.Touch(buffer);
}

}  // namespace sluice::core
