// The room that a stream's backlog must leave, for the next steps of other streams and its own.
//
// A stream with no step and no writer is idle. It may be a script's, between two commands, or
// it may be over. So its claim counts only while memory holds a step of every stream, and the
// leader soon ends it. It also ends that of a stream with no step whose writers are all lost.
//
// Streams that have declared nothing yet, and have a writer or a waiting reader, share the room of
// one of the backlog's steps. A stream that nobody has opened has no claim: its first step gets the
// reserve for a node's loss.
#pragma once

#include "core/admission/room.h"
#include "core/state.h"

namespace sluice::core {

struct Claim {
  std::int64_t step = 0;     // What one of the stream's steps needs.
  std::int64_t for_one = 0;  // For the step that is read next, beyond what will be freed before.
  std::int64_t for_two = 0;  // For a later step too, which may be written first.
  // Beyond that, for as many steps as one of its consumers has had open at once. All streams
  // together get at most half of what two steps of each leave.
  std::int64_t for_more = 0;
  // Beyond `for_one`, in case its first step is cut into small puts. A second step's room covers
  // it.
  std::int64_t for_cut = 0;
};

// Every stream's claim, as of its construction, which walks them all.
class Claims {
 public:
  explicit Claims(const State& state);

  // What other streams' backlogs leave to this one.
  [[nodiscard]] std::int64_t KeptFor(const Stream& stream) const { return Kept(Of(stream)); }
  // What must still be free once a backlog has taken this buffer on. Other streams' room is apart
  // from the reserve for a node's loss, which repair may take, and a second step may not.
  [[nodiscard]] Room Headroom(const Buffer& buffer) const;
  // For the next step of each stream that has at most one step out of memory.
  [[nodiscard]] std::int64_t OfStreamsWithNoBacklog() const;
  // Whether memory holds it, its stream's earlier steps and a step of every other stream.
  [[nodiscard]] bool FitsButForBacklogs(const Buffer& buffer, std::int64_t need) const;

 private:
  void AddUp();
  [[nodiscard]] Claim Of(const Stream& stream) const;
  [[nodiscard]] std::int64_t Kept(const Claim& claim) const;

  const State& state_;
  std::size_t domains_;
  StripePolicy policy_;
  std::int64_t total_;
  bool some_awaited_;  // See awaited.h.
  Claim sum_;
  bool with_idle_ = true;
  bool two_fit_ = false;       // Memory holds two steps of every stream.
  bool some_unknown_ = false;  // Writers have opened a stream, and declared nothing yet.
};

// The consumer has pinned this step.
void NoteOpenSteps(const State& state, Stream& stream, const Consumer& consumer, Step step);
// After any change to the stream: keeps the state's sum of the steps that room is claimed for.
void CountClaim(State& state, Stream& stream);
// No buffer's headroom is more. It takes no walk.
[[nodiscard]] std::int64_t MostHeadroom(const State& state);

// How much the node may be taking over at once of what was evicted, if it has no flash for that. No
// reserve was kept for it, so it leaves the node's part of all that is promised or needed next.
[[nodiscard]] std::uint64_t RoomToAdoptEvicted(const State& state, NodeId node);

// The memory that the buffer fills, or has reserved.
[[nodiscard]] std::int64_t HeldBy(const Buffer& buffer);

}  // namespace sluice::core
