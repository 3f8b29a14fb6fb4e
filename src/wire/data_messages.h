// Messages on a node's data port. A frame's head is one encoded DataRequest or DataReply.
#pragma once

#include <variant>
#include <vector>

#include "base/striping.h"
#include "geometry/strided.h"

namespace sluice::wire {

inline constexpr std::size_t kMaxDataHeadBytes = 64 * kKiB;
inline constexpr std::size_t kMaxDataBodyBytes =
    kMaxFragmentBytes + ChecksumBytes(kMaxFragmentBytes);
// A connection with more reads than this whose replies are not yet sent is closed, and so is one
// that awaits more turns.
inline constexpr std::size_t kMaxReadsInFlight = 256;

// The body is the fragment, then its checksums. Storing one that is already held changes nothing.
struct StoreFragment {
  FragmentId fragment;
  std::uint32_t length = 0;
};

// The reply's body is these bytes, then the producer's checksums of them. The range starts on a
// block boundary, and ends on one or at the fragment's end.
struct ReadBlocks {
  FragmentId fragment;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  bool for_repair = false;  // It gets the flash device before other reads do.
};

// For thin selections. The node checks the blocks that it touches; the reply's body is the
// selected bytes, packed (at most kMaxFragmentBytes), then fresh checksums of them.
struct ReadSelection {
  struct Part {
    geometry::Strided pattern;  // Offsets count from the fragment's start.
    std::uint64_t from = 0;     // positions
    std::uint64_t to = 0;
  };
  FragmentId fragment;
  std::vector<Part> parts;
};

// A reader found a bad checksum. The node checks its copy, and discards it for repair if it is bad.
struct CheckFragment {
  FragmentId fragment;
};

// Answered at once, ahead of reads that wait for flash.
struct DataPing {};

// Answered when the node's link has room for a fragment of this length, which should then be sent
// at once. It is a courtesy: a node takes fragments that did not wait, too.
struct AwaitTurn {
  std::uint32_t length = 0;
};

// For a turn that was asked for and will not be used. If it has not come yet, it is answered now.
struct WaiveTurn {};

struct DataRequest {
  std::uint64_t id = 0;
  std::variant<DataPing, StoreFragment, ReadBlocks, ReadSelection, CheckFragment, AwaitTurn,
               WaiveTurn>
      what;
};

enum class DataOutcome : std::uint8_t {
  kDone,
  kFull,     // No room to store it.
  kAbsent,   // This node has no good copy.
  kFailed,   // It has one but cannot read it now. That proves nothing.
  kInvalid,  // The request makes no sense for this fragment.
};

// Microseconds, wrapping around. Only differences between one clock's stamps mean anything.
constexpr std::uint32_t Stamp(Instant time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

// Replies may come in any order.
struct DataReply {
  std::uint64_t id = 0;
  DataOutcome outcome = DataOutcome::kDone;
  // Addresses get reused, so the caller checks that this is the node it meant.
  Receipt from;
  std::uint32_t sent_at =
      0;  // A Stamp of the node's clock, which shows the queues on the way back.
};

}  // namespace sluice::wire
