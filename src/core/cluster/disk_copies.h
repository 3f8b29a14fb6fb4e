// What of the ledger must be on disk, and how much is.
//
// Nodes write the ledger to disk behind its commits. A few changes must outlast a reboot of every
// host, so each makes its entry due. Something then waits until more failure domains than may be
// lost have reported that entry on disk:
//
// - a complete step is sent to flash: its eviction, and its bytes on flash in the status
// - such a step is released or aborted: the caller
// - a stream is rewound, or a consumer retired: the caller
// - a group subscribes, changes its terms or leaves: the caller
// - a step that was sent to flash is skipped: the readers that are told so
// - an import brings a stream's record: the caller
// - a consumer confirms that it has been told: the caller, the stream's new readers and releases
// - a stream that was at rest comes into use: the writers that open it, and its puts
// - a stream's first step that comes out of order: that step's admission
// - the ledger is salvaged: readers
// - a node joins, returns or has a new disk: its vote
// - a fragment of a step on flash moves: the deletion of its old copy, and `protected`
// - a death or a new disk has reached disk: `protected`, since a salvage must find that out too
// - a node is declared dead or removed: `protected`, and the removed node's exit
#pragma once

#include <optional>
#include <set>

#include "base/spread.h"
#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] Status Apply(State& state, const OnDisk& report);

// Nothing can be put to it unless a writer opens it first.
[[nodiscard]] bool AtRest(const Stream& stream);
// The present entry must reach disk, for this stream's sake.
void MakeEntryDue(State& state, Stream& stream);
// For a step that is about to be declared.
void NoteOrder(State& state, Stream& stream, Step step);
// Whether the command, if it succeeds, must never be undone by a reboot. Only their own rules know
// whether Subscribe and Unsubscribe change anything, so those make the entry due.
[[nodiscard]] bool MustLast(const State& state, const Stream& stream,
                            const StreamCommand::Action& action);

// What must be on disk before an answer is sent.
enum class Awaits : std::uint8_t {
  kNothing,
  kUse,     // The stream's first use or last reopening, or a reboot would find nothing lost.
  kEra,     // Until then another reboot would begin another in its place.
  kNews,    // That, and the stream's confirmations, or a consumer could be told twice.
  kStream,  // All of its entries that are due, so that a repeat waits as long as the original.
};
// For a command that has succeeded.
[[nodiscard]] Awaits AwaitedBy(const StreamCommand::Action& action);
// A reader is told nothing that a reboot could take back: not of an era, and not that a step is
// over. A `refusal` may say the latter. So does the first step of a reader that `resumes`, which
// shows what its predecessor has released.
[[nodiscard]] Awaits AwaitedByReader(std::optional<Code> refusal, bool resumes);
[[nodiscard]] LogIndex EntryAwaited(const State& state, const std::string& stream, Awaits awaits);
// It is on disk, and no disk that has been replaced could undo it.
[[nodiscard]] bool MayAcknowledge(const Overview& state, LogIndex entry);

// In failure domains. With no parity it is still one, since the ledger outlives a node.
[[nodiscard]] std::size_t DisksThatMayBeLost(const Overview& state);
// Counts the domains of nodes' disks, in which a rack stands for no more than may be lost.
class DiskSpread {
 public:
  explicit DiskSpread(const Overview& state);
  DiskSpread(const Overview& state, const auto& counts) : DiskSpread(state) {
    for (const Node& node : state.nodes) {
      if (counts(node)) Add(node);
    }
  }

  void Add(const Node& node) { spread_.Add(SiteOf(node)); }
  [[nodiscard]] bool WouldGrow(const Node& node) const { return spread_.WouldGrow(SiteOf(node)); }
  [[nodiscard]] std::size_t size() const { return spread_.size(); }
  [[nodiscard]] std::size_t Without(const DiskSpread& lost) const {
    return spread_.Without(lost.spread_);
  }

 private:
  [[nodiscard]] Site SiteOf(const Node& node) const {
    return {node.domain, by_racks_ ? node.rack : kNoNode};
  }

  bool by_racks_;
  Spread spread_;
};
// How many of so many awaited domains must have an entry. One is spared, if any can be.
[[nodiscard]] std::size_t DisksNeeded(const Overview& state, std::size_t awaited);
// Its death is on disk.
[[nodiscard]] bool LongDead(const Overview& state, const Node& node);
// The disks list it as alive, so every salvage waits for it. Its death may be news to them.
[[nodiscard]] bool Awaited(const Overview& state, const Node& node);
// For a node that is about to be given another disk.
void NoteNewDisk(const Overview& state, Node& node);
// So many disks are being replaced with this node's, that the old ones would be enough for a
// salvage.
[[nodiscard]] bool OnlyNoteShowsNewDisk(const Overview& state, const Node& node);
// Whether every salvage will ask the node, and knows its present disk.
[[nodiscard]] bool Listed(const Overview& state, const Node& node);
// Whether some disk of these nodes is sure to be found by the next salvage.
[[nodiscard]] bool OutlastLosses(const Overview& state, const std::set<NodeId>& nodes);

}  // namespace sluice::core
