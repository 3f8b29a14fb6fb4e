#include "client/pieces/converted_get.h"

#include "base/effort.h"
#include "client/pieces/every.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"
#include "transfer/memory/converted.h"

namespace sluice::client {
namespace {

constexpr std::uint64_t kConvertedBatchBytes = 16 * kMiB;

}  // namespace

ConvertedGet::ConvertedGet(const Schema& schema, std::vector<Numbered<Target>>& pieces) {
  const std::vector<ArraySpec>& arrays = schema.declaration().arrays;
  const auto differs = [&](const Numbered<Target>& each) {
    return each.piece->dtype != arrays[each.array].dtype;
  };
  for (const auto& [array, piece] : TakeOut(pieces, differs)) {
    Target& wanted = waiting_.emplace_back(Slab{&arrays[array], *piece}).wanted;
    if (!wanted.strides.empty()) continue;
    wanted.strides.resize(wanted.box.count.size());
    std::uint64_t stride = SizeOf(wanted.dtype);
    for (std::size_t axis = wanted.strides.size(); axis-- > 0; stride *= wanted.box.count[axis]) {
      wanted.strides[axis] = static_cast<std::int64_t>(stride);
    }
  }
}

std::uint64_t ConvertedGet::Slab::stored_bytes() const {
  return geometry::Elements(wanted.box.count) * SizeOf(array->dtype);
}

void ConvertedGet::CutFirst() {
  for (std::size_t axis = 0; axis < waiting_.front().wanted.strides.size(); ++axis) {
    if (waiting_.front().wanted.list && waiting_.front().wanted.axis == axis) continue;
    while (waiting_.front().stored_bytes() > kConvertedBatchBytes &&
           waiting_.front().wanted.box.count[axis] > 1) {
      Target& rest = waiting_.front().wanted;
      const std::uint64_t half = rest.box.count[axis] / 2;
      waiting_.emplace_front(waiting_.front()).wanted.box.count[axis] = half;
      rest.box.start[axis] += half * EveryAlong(rest, axis);
      rest.box.count[axis] -= half;
      rest.data =
          static_cast<std::byte*>(rest.data) + static_cast<std::int64_t>(half) * rest.strides[axis];
    }
  }
}

Target ConvertedGet::AsStored(const Slab& slab) {
  Target stored = slab.wanted;
  stored.dtype = slab.array->dtype;
  stored.strides.clear();
  return stored;
}

std::vector<Target> ConvertedGet::NextBatch() {
  batch_.clear();
  std::uint64_t bytes = 0;
  for (; !waiting_.empty() && batch_.size() < kMaxPieces; waiting_.pop_front()) {
    CutFirst();
    Slab& slab = waiting_.front();
    if (bytes > 0 && bytes + slab.stored_bytes() > kConvertedBatchBytes) break;
    slab.offset = std::exchange(bytes, bytes + slab.stored_bytes());
    batch_.push_back(std::move(slab));
  }
  buffer_.resize(bytes);
  std::vector<Target> targets;
  targets.reserve(batch_.size());
  for (const Slab& slab : batch_) targets.emplace_back(AsStored(slab)).data = &buffer_[slab.offset];
  return targets;
}

Status ConvertedGet::Deliver() const {
  std::array<std::byte, 16 * kKiB> chunk;  // NOLINT: written before it is read
  for (const Slab& slab : batch_) {
    const auto& [array, wanted, offset] = slab;
    const transfer::Converted values{
        PatternOf(SelectionOf(AsStored(slab), array->shape).spreads(), SizeOf(array->dtype)),
        packing::Conversion::ToRead(*array, wanted.dtype), array->name};
    const geometry::Selection selection = SelectionOf(wanted, array->shape);
    const geometry::Strided target = PatternOf(selection.spreads(), SizeOf(wanted.dtype));
    for (std::uint64_t done = 0, bytes = target.bytes(); done < bytes; done += chunk.size()) {
      const ByteSpan some = ByteSpan(chunk).first(std::min(chunk.size(), bytes - done));
      Exert(some.size() / 16);
      values.Gather(&buffer_[offset], done, some);
      geometry::Scatter(some, static_cast<std::byte*>(wanted.data), target, done);
    }
    if (Status fits = values.TakeOverflow(); !fits) return fits;
    CopyRepeats(wanted, selection);
  }
  return {};
}

}  // namespace sluice::client
