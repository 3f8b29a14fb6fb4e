#include "dataset/region.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>

#include "client/pieces/pieces.h"

namespace sluice::dataset {

Target Spelt(Target piece) {
  const std::size_t axes = piece.box.count.size();
  if (piece.every.empty()) piece.every.assign(axes, 1);
  if (!piece.strides.empty()) return piece;
  piece.strides.resize(axes);
  for (std::uint64_t axis = axes, stride = SizeOf(piece.dtype); axis-- > 0;) {
    piece.strides[axis] = static_cast<std::int64_t>(stride);
    stride *= piece.box.count[axis];
  }
  return piece;
}

Box BoundsOf(const Target& piece) {
  Box bounds = piece.box;
  for (std::size_t axis = 0; axis < bounds.count.size(); ++axis)
    bounds.count[axis] = (bounds.count[axis] - 1) * piece.every[axis] + 1;
  return bounds;
}

std::optional<Target> Within(const Target& piece, const Box& box) {
  Target part = piece;
  for (std::size_t axis = 0; axis < box.start.size(); ++axis) {
    const auto taken_before = [&](std::uint64_t index) {
      return std::min(DivideUp(index - std::min(index, piece.box.start[axis]), piece.every[axis]),
                      piece.box.count[axis]);
    };
    const std::uint64_t first = taken_before(box.start[axis]);
    part.box.count[axis] = taken_before(box.start[axis] + box.count[axis]) - first;
    if (part.box.count[axis] == 0) return std::nullopt;
    part.box.start[axis] += first * piece.every[axis];
    part.data =
        static_cast<std::byte*>(part.data) + static_cast<std::int64_t>(first) * piece.strides[axis];
  }
  return part;
}

void CopyFrom(ByteView values, const Box& box, std::uint64_t first_byte, const Target& piece) {
  const std::size_t element = SizeOf(piece.dtype);
  std::vector<std::int64_t> strides(box.count.size());
  std::uint64_t offset = 0;
  for (std::uint64_t axis = strides.size(), stride = element; axis-- > 0;) {
    strides[axis] = static_cast<std::int64_t>(stride * piece.every[axis]);
    offset += stride * (piece.box.start[axis] - box.start[axis]);
    stride *= box.count[axis];
  }
  const auto from = geometry::Strided::Of(piece.box.count, strides, element);
  const auto to = geometry::Strided::Of(piece.box.count, piece.strides, element);
  Bytes run(std::min<std::uint64_t>(from.bytes(), 64 * kKiB));
  for (std::uint64_t done = 0; done < from.bytes(); done += run.size()) {
    run.resize(std::min<std::uint64_t>(run.size(), from.bytes() - done));
    geometry::Gather(&values[offset - first_byte], from, done, run);
    geometry::Scatter(run, static_cast<std::byte*>(piece.data), to, done);
  }
}

void FillPiece(const Target& piece, ByteView element) {
  client::Fill(static_cast<std::byte*>(piece.data),
               geometry::Strided::Of(piece.box.count, piece.strides, element.size()), element,
               geometry::Scatterer(0));
}

bool Holds(const Target& piece, ByteView element) {
  const auto pattern = geometry::Strided::Of(piece.box.count, piece.strides, element.size());
  Bytes run;
  for (std::uint64_t done = 0; done < pattern.bytes(); done += run.size()) {
    run.resize(std::min<std::uint64_t>(64 * kKiB, pattern.bytes() - done));
    geometry::Gather(static_cast<const std::byte*>(piece.data), pattern, done, run);
    for (std::size_t at = 0; at < run.size(); at += element.size()) {
      if (std::ranges::equal(ByteView(run).subspan(at, element.size()), element)) return true;
    }
  }
  return false;
}

void NarrowIntegers(std::size_t from, std::size_t to, ByteSpan integers) {
  for (std::size_t each = 0; each < integers.size() / from; ++each)
    std::memmove(&integers[each * to], &integers[each * from], to);
}

Status InParallel(std::size_t count, const std::function<Status(std::size_t)>& run) {
  constexpr std::size_t kThreads = 8;
  std::atomic<std::size_t> next = 0;
  const auto work = [&]() -> Status {
    for (std::size_t each = next++; each < count; each = next++) {
      if (Status done = run(each); !done) {
        next = count;
        return done;
      }
    }
    return {};
  };
  std::vector<std::future<Status>> others;
  while (others.size() + 1 < std::min(count, kThreads))
    others.push_back(std::async(std::launch::async, work));
  Status status = work();
  for (std::future<Status>& other : others) {
    if (Status theirs = other.get(); status) status = std::move(theirs);
  }
  return status;
}

}  // namespace sluice::dataset
