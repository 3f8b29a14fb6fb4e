// Small reads, which cost what their messages cost. A gateway that holds the puts which a reader
// usually gets encloses them with the step. Parcels are stored so that it does.
#pragma once

#include "core/records/state.h"
#include "store/store.h"
#include "wire/read_messages.h"

namespace sluice::node {

inline constexpr std::uint64_t kMostEnclosedBytes = 32 * kKiB;

[[nodiscard]] inline bool ExpectsLittle(const wire::Open& open) {
  return !open.expected.empty() && core::BytesOf(open.expected) <= kMostEnclosedBytes;
}

// The gateway of the reader that probably wants this participant's put, as in wire::Grant.
[[nodiscard]] std::optional<NodeId> GatewayOfReader(const core::StagedStep& staged,
                                                    Rank participant);

// All of the plan's puts, or none: a get that lacks one takes its round trip anyway.
[[nodiscard]] std::vector<wire::EnclosedPut> Enclose(NodeId self, store::Store& store,
                                                     const core::Plan& plan);

}  // namespace sluice::node
