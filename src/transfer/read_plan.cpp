#include "transfer/read_plan.h"

#include <algorithm>
#include <array>

#include "packing/packed_fragment.h"

namespace sluice::transfer {
namespace {

using Slice = FragmentRead::Slice;

geometry::Strided Rebased(geometry::Strided pattern, std::int64_t origin) {
  pattern.offset -= origin;
  return pattern;
}

ByteSpan TargetRun(const Slice& slice) {
  const GetJob::Part& part = *slice.part;
  if (!part.target.InOneRun(slice.from, slice.to)) return {};
  return {part.base + part.target.OffsetOf(slice.from), slice.to - slice.from};
}

// `origin` is where the hull starts in the put.
void CopySlice(const Slice& slice, ByteView hull, std::int64_t origin,
               const geometry::Scatterer& out) {
  const GetJob::Part& part = *slice.part;
  if (part.source.InOneRun(slice.from, slice.to)) {
    const ByteView run =
        hull.subspan(part.source.OffsetOf(slice.from) - origin, slice.to - slice.from);
    return out.Scatter(run, part.base, part.target, slice.from);
  }
  const geometry::Strided source = Rebased(part.source, origin);
  if (const ByteSpan run = TargetRun(slice); !run.empty()) {
    return geometry::Gather(hull.data(), source, slice.from, run);
  }
  std::array<std::byte, 16 * kKiB> packed;  // NOLINT: written before it is read
  for (std::uint64_t from = slice.from; from < slice.to; from += packed.size()) {
    const ByteSpan some = ByteSpan(packed).first(std::min(packed.size(), slice.to - from));
    geometry::Gather(hull.data(), source, from, some);
    out.Scatter(some, part.base, part.target, from);
  }
}

}  // namespace

std::uint64_t FragmentRead::GatheringCost() const {
  if (!packed()) return selected_bytes;
  // About as many bytes as a node unpacks in the time in which one crosses a link that is busy.
  constexpr std::uint64_t kUnpackedPerSent = 8;
  const std::uint64_t unpacked = std::min<std::uint64_t>(hull_bytes + packing::kMaxBlockBytes,
                                                         placement->striping.fragment_bytes);
  return selected_bytes + unpacked / kUnpackedPerSent;
}

bool FragmentRead::Thin() const {
  if (packed()) return GatheringCost() < packed_bytes && RequestBytes() <= wire::kMaxDataHeadBytes;
  // Gathering costs the node a copy. That pays if it spares the link half of the hull, or a tenth
  // that is more than the ragged ends of one run.
  const std::uint64_t hull = hull_bytes;
  const std::uint64_t spared = std::min(hull / 2, std::max(hull / 10, 2 * kBlockBytes));
  return selected_bytes + spared < hull && hull > kBlockBytes &&
         RequestBytes() <= wire::kMaxDataHeadBytes;
}

std::uint64_t FragmentRead::RequestBytes() const {
  constexpr std::size_t kMaxNumberBytes = 10;
  constexpr std::size_t kFixedNumbers = 6;  // Of the request, and again of each part.
  std::size_t numbers = kFixedNumbers;
  std::size_t picks = 0;
  for (const Slice& slice : slices) {
    const geometry::Strided& source = slice.part->source;
    const std::size_t part_numbers = kFixedNumbers + 3 * source.axes.size();
    numbers += part_numbers;
    for (const geometry::Strided::Axis& axis : source.axes) {
      if (axis.picks.empty()) continue;
      // Narrowing may make two parts of one, and leaves neither more picks than it has runs.
      numbers += part_numbers;
      picks += std::min(2 * axis.count, (slice.to - slice.from) / source.run_bytes + 2);
    }
  }
  constexpr std::size_t kMaxPickBytes = 3;  // Neighbours lie in one fragment.
  return numbers * kMaxNumberBytes + picks * kMaxPickBytes;
}

std::vector<wire::ReadSelection::Part> FragmentRead::Selection() const {
  std::vector<wire::ReadSelection::Part> parts;
  parts.reserve(slices.size());
  const geometry::VisitPart add = [&](geometry::Strided part, auto from, auto to) {
    parts.push_back({std::move(part), from, to});
  };
  for (const Slice& slice : slices) {
    geometry::Narrow(Rebased(slice.part->source, start), slice.from, slice.to, add);
  }
  return parts;
}

ByteSpan FragmentRead::HullTarget() const {
  // The kernel reads the memory that it receives into, which costs more than receiving into warm
  // scratch and streaming from there.
  if (packed() || geometry::Scatterer::Streams(get_bytes)) return {};
  // Offsets ascend, so a lone slice as large as its hull is that hull.
  return slices.size() == 1 && selected_bytes == hull_bytes ? TargetRun(slices[0]) : ByteSpan();
}

void FragmentRead::CopyFromHull(ByteView hull) const {
  const geometry::Scatterer out(get_bytes);
  for (const Slice& slice : slices) CopySlice(slice, hull, start + hull_offset, out);
}

bool FragmentRead::CopyFromPacked(ByteView stored, ByteSpan room) const {
  const auto blocks = packing::PackedFragment::Open(stored);
  if (!blocks || blocks->span() != placement->striping.Span(fragment)) return false;
  const geometry::Scatterer out(get_bytes);
  const auto copy = [&](std::uint32_t offset, ByteView block) {
    const std::int64_t origin = start + offset;
    for (const auto& [part, from, to] : slices) {
      const Slice inside{part, std::max(from, part->source.PositionsBefore(origin)),
                         std::min(to, part->source.PositionsBefore(origin + std::ssize(block)))};
      if (inside.from < inside.to) CopySlice(inside, block, origin, out);
    }
  };
  return blocks->Unpack(hull_offset, hull_offset + hull_bytes, room, copy);
}

void FragmentRead::CopyFromSelection(ByteView selection) const {
  const geometry::Scatterer out(get_bytes);
  for (const auto& [part, from, to] : slices) {
    out.Scatter(selection.first(to - from), part->base, part->target, from);
    selection = selection.subspan(to - from);
  }
}

ReadPlan::ReadPlan(const GetJob& job, std::uint64_t random) : job_(job), bytes_(job.bytes()) {
  if (job.on_flash || job.parts.empty()) {
    for (const GetJob::Part& part : job.parts) Push(0, {&part, part.from, part.end()});
    return;
  }
  const GetJob::Part& first = job.parts[random % job.parts.size()];
  std::int64_t first_offset = 0;
  if (const std::uint64_t bytes = first.source.bytes(); bytes > 0) {
    first_offset = static_cast<std::int64_t>(FragmentAt(first, random / job.parts.size() % bytes) *
                                             job.puts[first.put].striping.fragment_bytes);
  }
  for (const GetJob::Part& part : job.parts) {
    const std::uint64_t bytes = part.source.bytes();
    std::uint64_t before = part.put < first.put ? bytes : 0;
    if (part.put == first.put) before = part.source.PositionsBefore(first_offset);
    before = std::clamp(before, part.from, part.end());
    Push(1, {&part, part.from, before});
    Push(0, {&part, before, part.end()});
  }
}

FragmentRead ReadPlan::Next() {
  const Place place = cursors_.top().place;
  const auto [lap, put, preceding] = place;
  const Striping& striping = job_.puts[put].striping;
  FragmentRead read{.placement = &job_.puts[put],
                    .fragment = static_cast<std::uint32_t>(
                        preceding / striping.data * striping.width() + preceding % striping.data),
                    .start = static_cast<std::int64_t>(preceding * striping.fragment_bytes),
                    .get_bytes = bytes_};
  const std::uint64_t length = striping.Span(read.fragment);
  std::uint64_t lowest = length;
  std::uint64_t highest = 0;
  while (!cursors_.empty() && cursors_.top().place == place) {
    const auto [part, from, end] = cursors_.top().rest;
    cursors_.pop();
    const std::uint64_t to =
        std::min(end, part->source.PositionsBefore(read.start + striping.fragment_bytes));
    read.slices.push_back({part, from, to});
    read.selected_bytes += to - from;
    lowest = std::min<std::uint64_t>(lowest, part->source.OffsetOf(from) - read.start);
    highest = std::max<std::uint64_t>(highest, part->source.OffsetOf(to - 1) - read.start);
    Push(lap, {part, to, end});
  }
  read.hull_offset = lowest - lowest % kBlockBytes;
  read.hull_bytes = std::min(length, RoundUp(highest + 1, kBlockBytes)) - read.hull_offset;
  if (read.placement->IsPacked(read.fragment))
    read.packed_bytes = read.placement->Length(read.fragment);
  return read;
}

std::uint64_t ReadPlan::FragmentAt(const GetJob::Part& part, std::uint64_t position) const {
  return part.source.OffsetOf(position) / job_.puts[part.put].striping.fragment_bytes;
}

void ReadPlan::Push(std::uint64_t lap, const Slice& rest) {
  if (rest.from == rest.to) return;
  const std::uint64_t fragment = FragmentAt(*rest.part, rest.from);
  if (job_.on_flash) lap = fragment;
  cursors_.push({{lap, rest.part->put, fragment}, rest});
}

}  // namespace sluice::transfer
