#include "extracts.h"

#include <algorithm>
#include <array>

#include "geometry/box.h"
#include "launch/interrupt.h"

namespace sluice::cli {
namespace {

constexpr std::uint64_t kBatchBytes = 8 * kMiB;

// The largest box that starts at element `first` and is a run of at most `limit`, in C order.
Box RunFrom(std::uint64_t first, std::uint64_t limit, std::span<const std::uint64_t> shape) {
  Box box{.start = Dims(shape.size()), .count = Dims(shape.size(), 1)};
  bool whole_so_far = true;
  for (std::size_t axis = shape.size(); axis-- > 0;) {
    box.start[axis] = first % shape[axis];
    if (whole_so_far) box.count[axis] = std::clamp(limit, 1UL, shape[axis] - box.start[axis]);
    whole_so_far = whole_so_far && box.count[axis] == shape[axis];
    first /= shape[axis];
    limit /= shape[axis];
  }
  return box;
}

// `part` is a box of the grid that is picked.
Target PieceOf(const ArraySpec& array, const Picked& picked, const Box& part, ByteSpan memory) {
  Target piece{.array = array.name,
               .box = part,
               .dtype = array.dtype,
               .data = memory.data(),
               .every = picked.every};
  for (std::size_t axis = 0; axis < part.start.size(); ++axis) {
    piece.box.start[axis] = picked.box.start[axis] + part.start[axis] * picked.every[axis];
  }
  if (picked.point_axes > 0) {
    const auto points = std::span(picked.points).subspan(part.start.back(), part.count.back());
    piece.list = IndexList::Of(points, picked.point_axes).value();
    piece.axis = part.start.size() - 1;
    piece.box.start.back() = 0;
  }
  return piece;
}

// One get, and where its bytes then go.
struct Batch {
  std::vector<Target> pieces;
  std::vector<std::pair<OutputFile*, ByteView>> writes;

  [[nodiscard]] Status Write() const {
    for (const auto& [file, bytes] : writes) {
      if (Status written = file->Write(bytes); !written) return written;
    }
    return {};
  }
};

// Takes as much from the front of `left` as fits in `memory`.
Batch TakeBatch(std::span<Extract>& left, ByteSpan memory) {
  Batch batch;
  while (!left.empty() && batch.pieces.size() < kMaxPieces) {
    auto& [array, picked, offset, length, file] = left.front();
    if (length == 0) {
      left = left.subspan(1);
      continue;
    }
    const std::size_t element = SizeOf(array->dtype);
    if (memory.size() < element) break;
    const Box box =
        RunFrom(offset / element, std::min(length, memory.size()) / element, picked.box.count);
    const ByteSpan run = memory.first(geometry::Elements(box.count) * element);
    batch.pieces.push_back(PieceOf(*array, picked, box, run));
    batch.writes.emplace_back(file, run);
    memory = memory.subspan(run.size());
    offset += run.size();
    length -= run.size();
  }
  return batch;
}

}  // namespace

Status CopyOut(const OpenStep& step, std::span<const Extract> extracts, Timeout patience) {
  std::uint64_t batch_bytes = 0;
  for (const Extract& extract : extracts) {
    batch_bytes = std::min(batch_bytes + extract.length, kBatchBytes);
  }
  std::array<Bytes, 2> buffers{Bytes(batch_bytes), Bytes(batch_bytes)};
  std::vector<Extract> rest(extracts.begin(), extracts.end());
  Batch fetched;
  for (std::span left(rest); !left.empty(); std::swap(buffers[0], buffers[1])) {
    Batch next = TakeBatch(left, buffers[0]);
    auto fetch = step.StartGet(next.pieces, patience);
    Status status = fetched.Write().and_then([&] { return fetch.Wait(); });
    if (!status) return status;
    if (launch::Interrupted()) return Fail(Code::kCancelled, "interrupted");
    fetched = std::move(next);
  }
  return fetched.Write();
}

}  // namespace sluice::cli
