// What a read asks of a fragment, wherever that is kept. Pure functions.
#pragma once

#include <functional>
#include <optional>

#include "store/record.h"
#include "wire/data_messages.h"

namespace sluice::store {

struct ReplyPlan {
  std::uint32_t length = 0;      // of the fragment
  BlockRange blocks;             // Covers all that the read touches.
  std::uint32_t data_bytes = 0;  // of the reply
  bool for_repair = false;
  bool joint = false;  // It is of further fragments too. Only `data_bytes` takes those in.

  [[nodiscard]] std::uint64_t reply_bytes() const { return BodyBytes(data_bytes); }
  // Then whoever wants the rest of the fragment will soon ask.
  [[nodiscard]] bool spans_most() const { return blocks.bytes() > length / 2; }
};

// Null unless the request is a ReadBlocks, a ReadSelection or a CheckFragment.
[[nodiscard]] const FragmentId* FragmentToRead(const wire::DataRequest& request);

// Nothing if the request makes no sense for a fragment of this length. Safe on any request.
[[nodiscard]] std::optional<ReplyPlan> PlanReply(const wire::DataRequest& request,
                                                 std::uint32_t length);

// Whether every block that the read takes bytes from matches its checksum.
[[nodiscard]] bool TouchedBlocksMatch(const wire::DataRequest& request, const ReplyPlan& plan,
                                      ByteView body);

// Fills `reply` from the fragment's body, touching only the plan's blocks and their checksums.
// False if it is to be unpacked, and that does not give what the producer had.
[[nodiscard]] bool BuildReply(const wire::DataRequest& request, const ReplyPlan& plan,
                              ByteView body, ByteSpan reply);

// Fills `reply` for a read whose plan is joint. `find_body` gives a fragment's length and its body
// in one piece, which lasts until its next call, or else no bytes. False after any trouble.
using FindBody = std::function<std::pair<std::uint32_t, ByteView>(const FragmentId&)>;
[[nodiscard]] bool BuildJointReply(const wire::ReadSelection& read, const FindBody& find_body,
                                   ByteSpan reply);

}  // namespace sluice::store
