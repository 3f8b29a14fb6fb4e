// Commands about one step, from nodes and the leader.
#pragma once

#include <variant>

#include "base/striping.h"
#include "protocol/catalog_commands.h"
#include "protocol/terms.h"

namespace sluice::core {

// Does nothing if the step has made progress since the leader looked.
struct Expire {
  std::uint64_t progress = 0;
};
// The rank's own time for the step has run out. Does nothing if any has come back since the leader
// looked.
struct SetLate {
  Rank rank = 0;
  std::uint32_t returns = 0;
};
struct EndPins {
  SessionId session{};
  std::optional<Token> only{};  // Otherwise all of the session's end.
};
// A reader waits for the step without a pin. See core/streams/order.h.
struct NoteAwaitedStep {};
// The step is copied to flash, and is evicted when its room is wanted.
struct StartSpill {};
// It is copied, but until a StartSpill no backlog may take its room.
struct CopyAhead {};
// All of the node's `bytes` of the step are on its flash.
struct Spilled {
  Receipt node;
  std::uint64_t bytes = 0;
  LogIndex as_of = kWhenApplied;  // It says nothing of what the node has adopted since.
};
// The node has a copy of a fragment that is misplaced or that it had before, and takes it over.
struct Adopt {
  Receipt node;
  PutId put{};
  std::uint32_t fragment = 0;
  std::uint64_t map_version = 0;  // Once refused, the node drops its copy: no repeat may succeed.
  bool on_flash = false;          // The copy is synced.
  LogIndex catalog_returned_at = 0;  // As for the map: it is refused while that is away.
};
// This attempt can no longer be committed, so its fragments may go.
struct Fence {
  PutId put{};
};
// Before a Fence, a node asks whether the attempt is still being stored, and any that is receiving
// it answers. Neither changes the ledger.
struct AskAfterPut {
  PutId put{};
};
struct StillReceiving {
  PutId put{};
};
// Only so much of the node's share is on its flash, which takes no more for now.
struct Unspilled {
  Receipt node;
  std::uint64_t on_flash_bytes = 0;
};
// Part of a share that was synced is no longer on the node's flash, and is to be written again.
struct CopyGone {
  Receipt node;
};
enum class Shedding : std::uint8_t {
  kNo,
  kOnFlash,   // As from a node that drains.
  kInMemory,  // As from a dead one, since none of the share can be read from its flash.
  kForSpeed,  // As kOnFlash. It has the room, but others can rebuild more at once.
};
// The node lacks part of its share, and others are to take the share.
struct Shed {
  Receipt node;
  Shedding how = Shedding::kNo;
};
// The node has taken back all that it can of what was adopted in its absence. Does nothing if a
// fragment has moved since `as_of`.
struct Searched {
  Receipt node;
  LogIndex as_of = 0;
};
// The node has found a stripe that lacks more fragments than its parity covers. Does nothing if a
// fragment has moved or turned up since `as_of`, or while another node may still have a copy.
struct WriteOff {
  Receipt node;
  LogIndex as_of = 0;
  std::uint64_t share_bytes = 0;  // The node's share, which if it is still this,
  std::uint64_t left_bytes = 0;   // becomes this.
};

// The node's memory has none of its share, which may be in a flash folder that is missing.
struct NoneInMemory {
  Receipt node;
};

struct StepCommand {
  using Action = std::variant<Expire, EndPins, StartSpill, Spilled, Adopt, Fence, CopyAhead,
                              WriteOff, AskAfterPut, StillReceiving, Unspilled, Shed, Searched,
                              NoneInMemory, CopyGone, CutCatalog, ReportPages, PutCatalogAway,
                              WantCatalog, ReturnPage, SetLate, NoteAwaitedStep>;
  Generation generation{};
  Action action;
};

}  // namespace sluice::core
