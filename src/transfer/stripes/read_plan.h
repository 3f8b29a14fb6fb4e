// Cuts a get into reads of one fragment each, and copies what they bring to its targets.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "transfer/jobs/transfer.h"
#include "transfer/stripes/preloaded_queue.h"
#include "wire/data_messages.h"

namespace sluice::transfer {

// What a get wants from one data fragment: all of it, or as much as one request can name. It points
// into the job.
struct FragmentRead {
  struct Slice {
    const GetJob::Part* part = nullptr;
    std::uint64_t from = 0;  // positions
    std::uint64_t to = 0;
  };

  const Placement* placement = nullptr;
  std::uint32_t fragment = 0;
  std::int64_t start = 0;       // of the fragment, in the put
  std::uint64_t get_bytes = 0;  // of the whole get
  boost::container::small_vector<Slice, 1> slices{};
  std::uint64_t selected_bytes = 0;
  // The blocks from the first byte wanted to the last, counted from the fragment's start.
  std::uint32_t hull_offset = 0;
  std::uint32_t hull_bytes = 0;
  std::uint32_t packed_bytes = 0;  // The fragment's length, if it is packed.

  // Sets the selected bytes and the hull, from the slices.
  void Measure();

  // What is fetched of the stored fragment, unless the node gathers. A packed one comes whole.
  [[nodiscard]] std::uint32_t fetched_offset() const { return packed() ? 0 : hull_offset; }
  [[nodiscard]] std::uint32_t fetched_bytes() const { return packed() ? packed_bytes : hull_bytes; }
  // A mirror has several, which are all the fragments of its stripe.
  [[nodiscard]] std::uint32_t copies() const {
    return placement->striping.data == 1 ? placement->striping.width() : 1;
  }
  [[nodiscard]] bool packed() const { return packed_bytes != 0; }
  [[nodiscard]] bool summarized() const { return slices.front().part->total != nullptr; }
  // What it costs to have the node gather: the selected bytes, and some for unpacking.
  [[nodiscard]] std::uint64_t GatheringCost() const;

  // Whether to have the node gather the selection, instead of sending the hull.
  [[nodiscard]] bool Thin() const;
  void AddTo(wire::ReadSelection& request) const;
  // The most that asking for the selection takes.
  [[nodiscard]] std::uint64_t RequestBytes() const;
  // Where the hull belongs, if it is best received there: it is wanted whole, in one run of memory,
  // by a get that fits in cache. Else empty.
  [[nodiscard]] ByteSpan HullTarget() const;

  // Where the parts have totals, these three add to them instead.
  void CopyFromHull(ByteView hull) const;
  // False unless it unpacks to what the producer had. `room` is as for PackedFragment::Unpack.
  [[nodiscard]] bool CopyFromPacked(ByteView stored, ByteSpan room) const;
  // Takes its share from the front of a reply, and returns the rest.
  ByteView CopyFromSelection(ByteView selection) const;
};

// Keeps one cursor for each part, however many fragments it spans.
class ReadPlan {
 public:
  // The job's sources lie within their puts, and it outlives the plan. `random` picks where to
  // start, so that readers of the same data do not all ask the same node at once. From flash
  // they should: readers take the first fragment of each put, then the second, so that those
  // who share a fragment want it at about the same time, and the node reads it once.
  ReadPlan(const GetJob& job, std::uint64_t random);

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] bool empty() const { return cursors_.empty() && halves_.empty(); }
  [[nodiscard]] FragmentRead Next();

 private:
  // The lap in which it is read, the put, and how many data fragments precede it.
  using Place = std::tuple<std::uint64_t, std::uint32_t, std::uint64_t>;
  struct Cursor {
    Place place;
    FragmentRead::Slice rest;
    bool operator<(const Cursor& other) const {  // The queue gives its greatest first.
      return std::tie(other.place, other.rest.part) < std::tie(place, rest.part);
    }
  };

  [[nodiscard]] FragmentRead NextFragment();
  [[nodiscard]] std::uint64_t FragmentAt(const GetJob::Part& part, std::uint64_t position) const;
  void Push(std::uint64_t lap, const FragmentRead::Slice& rest);

  const GetJob& job_;
  std::uint64_t bytes_;
  PreloadedQueue<Cursor> cursors_;
  std::vector<FragmentRead> halves_;  // What is left of a read that was too much for one request.
};

}  // namespace sluice::transfer
