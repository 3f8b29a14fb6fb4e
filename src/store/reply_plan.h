// What a read asks of a fragment, wherever that is kept. Pure functions.
#pragma once

#include <optional>

#include "store/record.h"
#include "wire/data_messages.h"

namespace sluice::store {

struct ReplyPlan {
  std::uint32_t length = 0;      // of the fragment
  BlockRange blocks;             // Covers all that the read touches.
  std::uint32_t data_bytes = 0;  // of the reply
  bool for_repair = false;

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
void BuildReply(const wire::DataRequest& request, const ReplyPlan& plan, ByteView body,
                ByteSpan reply);

}  // namespace sluice::store
