// Messages on a node's data port. A frame's head is one encoded DataRequest or DataReply.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/striped_fragment.h"
#include "base/striping.h"
#include "geometry/strided.h"

namespace sluice::wire {

inline constexpr std::size_t kMaxDataHeadBytes = 64 * kKiB;
inline constexpr std::size_t kMaxDataBodyBytes =
    kMaxFragmentBytes + ChecksumBytes(kMaxFragmentBytes);
// A connection with more reads than this whose replies are not yet sent is closed.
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

inline constexpr std::size_t kSummaryBytes = 48;

// For thin selections. The node checks the blocks that it touches; the reply's body is the
// selected bytes, end to end (at most kMaxFragmentBytes), then fresh checksums of them.
struct ReadSelection {
  struct Part {
    geometry::Strided pattern;  // Offsets count from the fragment's start.
    std::uint64_t from = 0;     // positions
    std::uint64_t to = 0;
  };
  // The parts from `first_part` on are of this fragment of the same step, up to the next one's.
  struct Further {
    PutId put{};
    std::uint32_t index = 0;
    std::uint32_t first_part = 0;
  };
  // What a part's bytes are. Its elements begin at the positions that their size divides.
  struct Elements {
    DType dtype = DType::kUint8;
    Bytes marks{};  // Elements that stand for missing ones.
  };
  FragmentId fragment;
  std::vector<Part> parts;
  // With any, only memory is read, and a failure says nothing of any one fragment.
  std::vector<Further> further{};
  // All the fragments are packed. Offsets are into their unpacked bytes, which the node checks.
  bool packed = false;
  // One for each part, or none. The reply then has a summary::Partial in place of each part's
  // bytes.
  std::vector<Elements> summarized{};

  // Without the checksums.
  [[nodiscard]] std::uint64_t ReplyBytes() const {
    if (!summarized.empty()) return parts.size() * kSummaryBytes;
    std::uint64_t bytes = 0;
    for (const Part& part : parts) bytes += part.to - part.from;
    return bytes;
  }
};

// A reader found a bad checksum. The node checks its copy, and discards it for repair if it is bad.
struct CheckFragment {
  FragmentId fragment;
};

// Answered at once, ahead of reads that wait for flash.
struct DataPing {};

// Likewise, with a body as long as its padding. Some links pass only small packets.
struct PaddedPing {
  Bytes padding;
};
// More than a jumbo frame holds, and little enough for a new connection to send at once.
inline constexpr std::size_t kPingPaddingBytes = 9 * kKiB;

// The reply's body is the node's encoded Shunning, if it has one.
struct ReadNotice {};

// An encoded directory::Question. The reply's body is the encoded answer, and a checksum of both.
// kFailed means that it is to be asked again.
struct AskDirectory {
  Bytes question;
};

// From a node that has much to rebuild. The reply's body is the fragment, made from the rest of its
// stripe, then its checksums. A failure proves nothing.
struct RebuildFragment {
  StripedFragment fragment;
  // From a reader whom the fragment's node does not answer. The reply is then as for this.
  std::optional<ReadSelection> selection{};
};

// A stand-in keeps this much: one of the largest replies, or four of the usual size.
inline constexpr std::uint64_t kStandInBytes = kMaxDataBodyBytes;
// For one read. Each takes a copy from the holder.
inline constexpr std::uint8_t kMostStandIns = 16;

// How a read that very many readers make at once is spread over the nodes.
struct Routing {
  bool insists = false;     // Otherwise the answer may be kCrowded.
  NodeId holder = kNoNode;  // If set, the node stands in for this one, or answers kFailed.
  // How many stand-ins the cluster has room for, if every read of this get has as many.
  std::uint8_t stand_ins = 0;
};

// From this size up a reply has a stamp, and a read may wait for the node's link.
inline constexpr std::uint64_t kLargeReplyBytes = 16 * kKiB;

// What the latest large reply from this node met on its way to the reader's host.
struct WayBack {
  std::uint32_t clock_us = 0;  // From its ReplyStamp.
  std::uint16_t queued_us = 0;
  std::uint8_t clear_run = 0;  // In how many milliseconds in a row the replies have met no queue.
};

struct DataRequest {
  using Growable = void;
  using What = std::variant<DataPing, StoreFragment, ReadBlocks, ReadSelection, CheckFragment,
                            ReadNotice, PaddedPing, AskDirectory, RebuildFragment>;
  std::uint64_t id = 0;
  What what;
  Routing routing{.insists = true};
  std::optional<WayBack> way_back{};  // Small reads have none.
};

// The payload of a read's reply, without its checksums. 0 for another request, or too large a one.
[[nodiscard]] inline std::uint64_t BytesRead(const DataRequest::What& what) {
  std::uint64_t bytes = 0;
  if (const auto* blocks = std::get_if<ReadBlocks>(&what)) bytes = blocks->length;
  if (const auto* selection = std::get_if<ReadSelection>(&what)) bytes = selection->ReplyBytes();
  return bytes <= kMaxFragmentBytes ? bytes : 0;
}

enum class DataOutcome : std::uint8_t {
  kDone,
  kFull,     // No room to store it.
  kAbsent,   // This node has no good copy.
  kFailed,   // It has one but cannot read it now. That proves nothing.
  kInvalid,  // The request makes no sense for this fragment.
  kCrowded,  // Too many make this same read: ask a stand-in, or insist.
};

struct ReplyStamp {
  std::uint32_t clock_us = 0;    // ClockMicros, as the node replied.
  std::uint32_t in_line_us = 0;  // How long a read waited for the node's link or core,
  bool beside_puts = false;      // and whether puts were arriving then.
};

// Replies may come in any order.
struct DataReply {
  using Growable = void;
  std::uint64_t id = 0;
  DataOutcome outcome = DataOutcome::kDone;
  // Addresses get reused, so the caller checks that this is the node it meant.
  Receipt from;
  std::uint32_t held_us = 0;          // How long it waited for the node's flash or scratch memory.
  std::uint32_t body_us = 0;          // How long the request's body took to follow its head.
  std::uint8_t stand_in = 0;          // With kCrowded: which of the read's stand-ins to ask.
  std::optional<ReplyStamp> stamp{};  // Small requests have none.
};

// It wraps around, and each host counts from a time of its own.
[[nodiscard]] constexpr std::uint32_t ClockMicros(Instant now) {
  return static_cast<std::uint32_t>(now.time_since_epoch() / 1us);
}

}  // namespace sluice::wire
