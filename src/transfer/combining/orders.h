// Gets in a form that another process can carry out, and several of them as one.
#pragma once

#include "transfer/jobs/transfer.h"
#include "transfer/memory/growing_scratch.h"

namespace sluice::transfer {

// The bytes that a share wants, in the order of its slices. A put's bytes never change, so whoever
// fetches them gets the same.
struct Order {
  struct Run {
    std::uint32_t put = 0;  // In `puts`.
    std::uint64_t offset = 0;
    std::uint32_t bytes = 0;
  };
  Generation generation{};
  std::vector<Placement> puts;
  std::vector<Run> runs;
};

// What a get wants from the nodes of one lane. It points into the job.
struct Share {
  struct Slice {
    const GetJob::Part* part = nullptr;
    std::uint64_t from = 0;  // positions
    std::uint64_t to = 0;
  };
  std::uint32_t lane = 0;
  std::uint64_t bytes = 0;
  std::vector<Slice> slices{};
};
struct Division {
  std::vector<Share> shares;  // In the order of their lanes. None is empty.
  std::size_t nodes = 0;      // Those that it asks. They are not counted if there is one lane.
};

// The job's bytes, or more if it has so many runs or fragments that those cost a carrier more.
// These are for a job that has been checked.
[[nodiscard]] std::uint64_t WeightOf(const GetJob& job);
// A node's lane is its id modulo `lanes`. A mirror counts as being on its first node.
[[nodiscard]] Division Divide(const GetJob& job, std::uint32_t lanes);
[[nodiscard]] Order OrderOf(const GetJob& job, const Share& share);
// Copies the bytes of the share's order to its targets.
void Deliver(ByteView bytes, const Share& share);

// Runs that touch or overlap are fetched as one, and the nodes never hear of their pieces.
class MergedOrders {
 public:
  // They are of one generation.
  MergedOrders(std::vector<Order> orders, GrowingScratch& pool);

  // It fills this object's memory.
  [[nodiscard]] GetJob TakeJob() { return std::move(job_); }
  [[nodiscard]] std::uint64_t BytesOf(std::size_t order) const;
  // Once the job has succeeded.
  void Gather(std::size_t order, ByteSpan into) const;

 private:
  struct Piece {
    std::uint64_t at = 0;  // In the image.
    std::uint32_t bytes = 0;
  };
  struct Range;

  [[nodiscard]] std::span<const Piece> PiecesOf(std::size_t order) const;
  // For one put's ranges. Gives each its place in the image.
  void AddParts(std::uint32_t put, std::span<Range> ranges);

  GetJob job_;
  std::vector<Piece> pieces_;        // One for each run.
  std::vector<std::size_t> firsts_;  // Each order's first piece, and then their number.
  std::uint64_t image_bytes_ = 0;
  Scratch image_;
};

}  // namespace sluice::transfer
