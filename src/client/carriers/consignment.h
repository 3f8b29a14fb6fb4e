// A put as its host's neighbours find it: its bytes in the hold, and a label in the line with all
// else that storing and committing it takes.
#pragma once

#include "client/carriers/carrier.h"
#include "transfer/combining/hold.h"

namespace sluice::client {

// So that a batch's command stays far below any limit on requests.
inline constexpr std::size_t kMostLabelBytes = 16 * kKiB;

// What the puts of one batch have in common.
struct Destination {
  std::string stream;
  core::Epoch epoch = 0;
  std::optional<core::Life> life{};
  Step step = 0;
  Generation generation{};
  std::uint64_t declared = 0;

  [[nodiscard]] static Destination Of(const PreparedPut& put);
  bool operator==(const Destination&) const = default;
};

struct Label {
  struct Run {
    std::uint64_t bytes = 0;
    packing::Grid grid;
  };
  Destination destination;
  LogIndex as_of = 0;
  core::Member member;
  std::vector<Run> runs;  // They fill the berth. The last may be padding.
  transfer::Hold::Berth berth;
  Bytes checksums;  // Of the berth's blocks, made from its owner's memory.
};

// Copies the put's bytes to the hold, and completes its commit but for the placement. From then on
// it counts as offered to the ledger. An error is the put's own. Nothing if the hold is spoilt.
[[nodiscard]] Result<std::optional<Label>> Consign(const PreparedPut& put, transfer::Hold& hold);

// The puts that one rank carries, as the members of a batch and the parts of its job.
class Load {
 public:
  Load(const transfer::Hold& hold, Destination destination);

  // False if it is malformed, has lost its berth, or is for another step.
  [[nodiscard]] bool Add(Label label);

  [[nodiscard]] std::vector<transfer::PutJob::Part> TakeParts() { return std::move(parts_); }
  // Whether what was stored is what the puts' owners left in the hold.
  [[nodiscard]] bool Matches(const transfer::StoredPut& stored) const {
    return stored.digest == digest_;
  }
  [[nodiscard]] wire::StreamCommand TakeCommand(transfer::StoredPut stored);

 private:
  const transfer::Hold& hold_;
  Destination destination_;
  wire::CommitBatch batch_;
  std::vector<transfer::PutJob::Part> parts_;
  std::uint64_t bytes_ = 0;
  Digest digest_;
};

}  // namespace sluice::client
