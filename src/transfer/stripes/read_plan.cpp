#include "transfer/stripes/read_plan.h"

#include <algorithm>
#include <array>

#include "packing/packed_fragment.h"
#include "summary/scan.h"
#include "summary/total.h"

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

// As a request names them, each with the part of the get that it is of.
template <class Visit>
void ForEachAskedPart(const FragmentRead& read, Visit visit) {
  for (const Slice& slice : read.slices) {
    geometry::Narrow(Rebased(slice.part->source, read.start), slice.from, slice.to,
                     [&](geometry::Strided pattern, auto from, auto to) {
                       visit(*slice.part, wire::ReadSelection::Part{std::move(pattern), from, to});
                     });
  }
}

// Does what the fragment's node would have done, so the totals are the same to the last bit.
template <class Feed>
bool SummarizeHere(const FragmentRead& read, Feed feed) {
  wire::ReadSelection request;
  read.AddTo(request);
  summary::Scan scan(request.parts, request.summarized);
  if (!feed([&](std::uint32_t offset, ByteView bytes) { scan.Take(offset, bytes); })) return false;
  Bytes reply(request.ReplyBytes());
  scan.Write(reply);
  read.CopyFromSelection(reply);
  return true;
}

bool FitsOneRequest(const FragmentRead& read) {
  return read.RequestBytes() <= wire::kMaxDataHeadBytes && read.selected_bytes <= kMaxFragmentBytes;
}

// Leaves the first half, and returns the second.
FragmentRead TakeHalf(FragmentRead& read) {
  FragmentRead rest = read;
  if (const std::ptrdiff_t half = std::ssize(read.slices) / 2; half > 0) {
    read.slices.resize(half);
    rest.slices.erase(rest.slices.begin(), rest.slices.begin() + half);
  } else {
    read.slices[0].to = rest.slices[0].from += read.selected_bytes / 2;
  }
  read.Measure();
  rest.Measure();
  return rest;
}

}  // namespace

void FragmentRead::Measure() {
  const std::uint64_t length = placement->striping.Span(fragment);
  std::uint64_t lowest = length;
  std::uint64_t highest = 0;
  selected_bytes = 0;
  for (const auto& [part, from, to] : slices) {
    selected_bytes += to - from;
    lowest = std::min<std::uint64_t>(lowest, part->source.OffsetOf(from) - start);
    highest = std::max<std::uint64_t>(highest, part->source.OffsetOf(to - 1) - start);
  }
  hull_offset = lowest - lowest % kBlockBytes;
  hull_bytes = std::min(length, RoundUp(highest + 1, kBlockBytes)) - hull_offset;
}

std::uint64_t FragmentRead::GatheringCost() const {
  if (!packed()) return selected_bytes;
  // About as many bytes as a node unpacks in the time in which one crosses a link that is busy.
  constexpr std::uint64_t kUnpackedPerSent = 8;
  const std::uint64_t unpacked = std::min<std::uint64_t>(hull_bytes + packing::kMaxBlockBytes,
                                                         placement->striping.fragment_bytes);
  return selected_bytes + unpacked / kUnpackedPerSent;
}

bool FragmentRead::Thin() const {
  if (summarized()) return true;
  // Thousands of tiny boxes take more to name than to send.
  if (RequestBytes() > std::max<std::uint64_t>(wire::kMaxDataHeadBytes, fetched_bytes()))
    return false;
  // With checksums and heads, that keeps any read under 1.25 times its bytes.
  if (selected_bytes + selected_bytes / 5 < fetched_bytes()) return true;
  if (packed()) return GatheringCost() < packed_bytes;
  // Gathering costs the node a copy. That also pays if it spares the link a tenth of the hull, and
  // more than the ragged ends of one run.
  return selected_bytes + std::max<std::uint64_t>(hull_bytes / 10, 2 * kBlockBytes) < hull_bytes;
}

std::uint64_t FragmentRead::RequestBytes() const {
  constexpr std::size_t kMaxNumberBytes = 10;
  constexpr std::size_t kFixedNumbers = 6;  // Of the request, and again of each part.
  std::size_t numbers = kFixedNumbers;
  std::size_t other_bytes = 2 * sizeof(wire::WayBack);
  for (const Slice& slice : slices) {
    const geometry::Strided& source = slice.part->source;
    const std::size_t part_numbers = kFixedNumbers + 3 * source.axes.size();
    const std::size_t runs = (slice.to - slice.from) / source.run_bytes + 2;
    std::size_t parts = 1;
    for (std::size_t outer = 0; outer < source.axes.size(); ++outer) {
      const geometry::Strided::Axis& axis = source.axes[outer];
      if (axis.picks.empty()) continue;
      // Narrowing may halve a part at each outer axis, and leaves none more picks than it has runs.
      parts = std::min(std::size_t{1} << outer, runs);
      const std::size_t picks = std::min(parts * axis.count, runs);
      // Each takes a byte, and after a gap of 128 or more, up to two others. The gaps are in the
      // hull.
      other_bytes += picks + std::min<std::size_t>(2 * picks, hull_bytes / 128);
    }
    numbers += parts * part_numbers;
    if (summarized()) {
      other_bytes += parts * (kMaxNumberBytes + slice.part->total->elements().marks.size());
    }
  }
  return numbers * kMaxNumberBytes + other_bytes;
}

void FragmentRead::AddTo(wire::ReadSelection& request) const {
  ForEachAskedPart(*this, [&](const GetJob::Part& whole, wire::ReadSelection::Part part) {
    request.parts.push_back(std::move(part));
    if (whole.total != nullptr) request.summarized.push_back(whole.total->elements());
  });
}

ByteSpan FragmentRead::HullTarget() const {
  // The kernel reads the memory that it receives into, which costs more than receiving into warm
  // scratch and streaming from there.
  if (packed() || summarized() || geometry::Scatterer::Streams(get_bytes)) return {};
  // Offsets ascend, so a lone slice as large as its hull is that hull.
  return slices.size() == 1 && selected_bytes == hull_bytes ? TargetRun(slices[0]) : ByteSpan();
}

void FragmentRead::CopyFromHull(ByteView hull) const {
  if (summarized()) {
    SummarizeHere(*this, [&](const auto& take) {
      take(hull_offset, hull);
      return true;
    });
    return;
  }
  const geometry::Scatterer out(get_bytes);
  for (const Slice& slice : slices) CopySlice(slice, hull, start + hull_offset, out);
}

bool FragmentRead::CopyFromPacked(ByteView stored, ByteSpan room) const {
  const auto blocks = packing::PackedFragment::Open(stored);
  if (!blocks || blocks->span() != placement->striping.Span(fragment)) return false;
  const auto unpack = [&](const auto& visit) {
    return blocks->Unpack(hull_offset, hull_offset + hull_bytes, room, visit);
  };
  if (summarized()) return SummarizeHere(*this, unpack);
  const geometry::Scatterer out(get_bytes);
  const auto copy = [&](std::uint32_t offset, ByteView block) {
    const std::int64_t origin = start + offset;
    for (const auto& [part, from, to] : slices) {
      const Slice inside{part, std::max(from, part->source.PositionsBefore(origin)),
                         std::min(to, part->source.PositionsBefore(origin + std::ssize(block)))};
      if (inside.from < inside.to) CopySlice(inside, block, origin, out);
    }
  };
  return unpack(copy);
}

ByteView FragmentRead::CopyFromSelection(ByteView selection) const {
  if (summarized()) {
    ForEachAskedPart(*this, [&](const GetJob::Part& whole, const wire::ReadSelection::Part& part) {
      whole.total->Add(selection.first(wire::kSummaryBytes), part, {placement->put, start});
      selection = selection.subspan(wire::kSummaryBytes);
    });
    return selection;
  }
  const geometry::Scatterer out(get_bytes);
  for (const auto& [part, from, to] : slices) {
    out.Scatter(selection.first(to - from), part->base, part->target, from);
    selection = selection.subspan(to - from);
  }
  return selection;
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
  FragmentRead read = halves_.empty() ? NextFragment() : std::move(halves_.back());
  if (!halves_.empty()) halves_.pop_back();
  while (read.Thin() && !FitsOneRequest(read)) halves_.push_back(TakeHalf(read));
  return read;
}

FragmentRead ReadPlan::NextFragment() {
  const Place place = cursors_.top().place;
  const auto [lap, put, preceding] = place;
  const Striping& striping = job_.puts[put].striping;
  FragmentRead read{.placement = &job_.puts[put],
                    .fragment = static_cast<std::uint32_t>(
                        preceding / striping.data * striping.width() + preceding % striping.data),
                    .start = static_cast<std::int64_t>(preceding * striping.fragment_bytes),
                    .get_bytes = bytes_};
  while (!cursors_.empty() && cursors_.top().place == place) {
    const auto [part, from, end] = cursors_.top().rest;
    cursors_.pop();
    const std::uint64_t to =
        std::min(end, part->source.PositionsBefore(read.start + striping.fragment_bytes));
    read.slices.push_back({part, from, to});
    Push(lap, {part, to, end});
  }
  read.Measure();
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
