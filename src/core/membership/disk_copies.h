// What of the ledger must be on disk, and how much is.
//
// Nodes write the ledger to disk behind its commits. A few changes must outlast a reboot of every
// host, so each makes its entry due. Something then waits until more failure domains than may be
// lost have reported that entry on disk:
//
//   a complete step is sent to flash                 its eviction
//   such a step is released or aborted               the caller
//   a stream is rewound, or a consumer retired       the caller
//   a consumer confirms that it has been told        the stream's releases
//   a stream that was at rest comes into use         the writers that open it
//   a stream's first step that comes out of order    that step's admission
//   the ledger is salvaged                           readers, and nodes that it does not list
#pragma once

#include <set>

#include "core/state.h"

namespace sluice::core {

[[nodiscard]] Status Apply(State& state, const OnDisk& report);

// Nothing can be put to it unless a writer opens it first.
[[nodiscard]] bool AtRest(const Stream& stream);
// For a step that is about to be declared.
void NoteOrder(State& state, Stream& stream, Step step);
// Whether the command, if it succeeds, must never be undone by a reboot.
[[nodiscard]] bool MustLast(const State& state, const Stream& stream,
                            const StreamCommand::Action& action);
// The entry that must be on disk before the applied command is answered. A repeat waits as long as
// the original does.
[[nodiscard]] LogIndex DiskAwaitedBy(const State& state, const std::string& stream);
// Whether the command's caller is ever made to wait for that.
[[nodiscard]] bool AwaitsDisk(const StreamCommand::Action& action);
// Until this entry is on disk, another reboot leads to another salvage of the same copies. That
// begins a different era at the same index, so whatever may outlive the reboot must not enter this.
[[nodiscard]] LogIndex DiskAwaitedByEra(const Overview& state);

// Whether the furthest of the nodes' states has every entry that was reported on disk, given the
// nodes that may have lost theirs.
[[nodiscard]] bool DisksVouch(const State& state, const std::set<NodeId>& forgetful);

}  // namespace sluice::core
