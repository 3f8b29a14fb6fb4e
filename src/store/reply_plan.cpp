#include "store/reply_plan.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bitset>
#include <mutex>

#include "packing/packed_fragment.h"
#include "packing/section.h"
#include "summary/scan.h"

namespace sluice::store {
namespace {

std::optional<ReplyPlan> PlanBlocks(const wire::ReadBlocks& read, std::uint32_t length) {
  if (read.length == 0 || read.offset > length || read.length > length - read.offset) {
    return std::nullopt;
  }
  const BlockRange blocks{read.offset, read.offset + read.length};
  if (blocks.begin % kBlockBytes != 0 || (blocks.end % kBlockBytes != 0 && blocks.end != length)) {
    return std::nullopt;
  }
  return ReplyPlan{length, blocks, read.length, read.for_repair};
}

using Parts = std::span<const wire::ReadSelection::Part>;

std::optional<ReplyPlan> PlanParts(Parts parts, std::uint32_t length) {
  std::uint64_t selected = 0;
  std::uint64_t begin = length;
  std::uint64_t end = 0;
  for (const auto& [pattern, from, to] : parts) {
    if (from > to || to - from > kMaxFragmentBytes - selected) return std::nullopt;
    if (from == to) continue;
    if (!pattern.Within(from, to, length)) return std::nullopt;
    selected += to - from;
    begin = std::min(begin, static_cast<std::uint64_t>(pattern.OffsetOf(from)));
    end = std::max(end, static_cast<std::uint64_t>(pattern.OffsetOf(to - 1)) + 1);
  }
  if (selected == 0) return std::nullopt;
  const BlockRange blocks{static_cast<std::uint32_t>(begin / kBlockBytes * kBlockBytes),
                          std::min(static_cast<std::uint32_t>(RoundUp(end, kBlockBytes)), length)};
  return ReplyPlan{length, blocks, static_cast<std::uint32_t>(selected)};
}

// A packed fragment is read whole, and its span is known only then.
std::optional<ReplyPlan> PlanFragment(Parts parts, std::uint32_t length, bool packed) {
  if (!packed) return PlanParts(parts, length);
  const std::optional<ReplyPlan> unpacked = PlanParts(parts, kMaxFragmentBytes);
  if (!unpacked) return std::nullopt;
  return ReplyPlan{length, {0, length}, unpacked->data_bytes};
}

// The further fragments' parts are checked against their lengths only as they are read.
std::optional<ReplyPlan> PlanGathering(const wire::ReadSelection& read, std::uint32_t length) {
  const Parts parts = read.parts;
  if (read.further.empty()) return PlanFragment(parts, length, read.packed);
  if (!std::ranges::is_sorted(read.further, {}, &wire::ReadSelection::Further::first_part) ||
      read.further.back().first_part > parts.size()) {
    return std::nullopt;
  }
  std::optional<ReplyPlan> plan =
      PlanFragment(parts.first(read.further.front().first_part), length, read.packed);
  if (!plan) return plan;
  plan->joint = true;
  for (const auto& [pattern, from, to] : parts.subspan(read.further.front().first_part)) {
    if (from > to || to - from > kMaxFragmentBytes - plan->data_bytes) return std::nullopt;
    plan->data_bytes += to - from;
  }
  return plan;
}

std::optional<ReplyPlan> PlanSelection(const wire::ReadSelection& read, std::uint32_t length) {
  std::optional<ReplyPlan> plan = PlanGathering(read, length);
  if (!plan || read.summarized.empty()) return plan;
  if (read.summarized.size() != read.parts.size() || read.ReplyBytes() > kMaxFragmentBytes ||
      !std::ranges::all_of(read.summarized, summary::CanScan)) {
    return std::nullopt;
  }
  plan->data_bytes = read.ReplyBytes();
  return plan;
}

bool PartsMatch(Parts parts, std::uint32_t length, ByteView body) {
  std::bitset<kMaxFragmentBytes / kBlockBytes> checked;
  for (const auto& [pattern, from, to] : parts) {
    for (std::uint64_t position = from; position < to;) {
      const auto block = static_cast<std::uint32_t>(pattern.OffsetOf(position) / kBlockBytes);
      const std::uint32_t begin = block * kBlockBytes;
      const std::uint32_t end = std::min<std::uint32_t>(begin + kBlockBytes, length);
      if (!checked[block] && !BlocksMatch(body, length, {begin, end})) return false;
      checked.set(block);
      position = pattern.PositionsBefore(end);
    }
  }
  return true;
}

void CopyBlocks(const ReplyPlan& plan, ByteView body, ByteSpan reply) {
  const ByteView data = body.subspan(plan.blocks.begin, plan.blocks.bytes());
  const ByteView sums =
      body.subspan(plan.blocks.SumsOffset(plan.length), ChecksumBytes(data.size()));
  std::ranges::copy(sums, std::ranges::copy(data, reply.begin()).out);
}

std::uint64_t SelectedBytes(Parts parts) {
  std::uint64_t selected = 0;
  for (const auto& [pattern, from, to] : parts) selected += to - from;
  return selected;
}

void GatherParts(Parts parts, ByteView body, ByteSpan out) {
  for (const auto& [pattern, from, to] : parts) {
    if (from < to) geometry::Gather(body.data(), pattern, from, out.first(to - from));
    out = out.subspan(to - from);
  }
}

// Fills those places of `out` whose bytes are in the block, which starts at `origin`.
void GatherFromBlock(Parts parts, std::int64_t origin, ByteView block, ByteSpan out) {
  for (const auto& [pattern, from, to] : parts) {
    if (from == to) continue;
    const std::uint64_t first = std::max(from, pattern.PositionsBefore(origin));
    const std::uint64_t end = std::min(to, pattern.PositionsBefore(origin + std::ssize(block)));
    if (first < end) {
      geometry::Strided in_block = pattern;
      in_block.offset -= origin;
      geometry::Gather(block.data(), in_block, first, out.subspan(first - from, end - first));
    }
    out = out.subspan(to - from);
  }
}

bool MayTouch(const wire::ReadSelection::Part& part, const packing::Strip& strip) {
  const auto& [pattern, from, to] = part;
  if (from == to) return false;
  const std::uint64_t first = std::max(from, pattern.PositionsBefore(strip.begin));
  const std::uint64_t end = std::min(to, pattern.PositionsBefore(strip.end));
  if (first >= end) return false;
  const std::int64_t lowest = pattern.OffsetOf(first);
  return strip.Crosses(pattern.offset, pattern.WidthIn(strip.pitch)) &&
         strip.Crosses(lowest, pattern.OffsetOf(end - 1) - lowest + 1);
}

struct UnpackingMemory {
  std::mutex mutex;
  packing::Section work;
  std::array<std::byte, packing::kUnpackingBytes> room;
};

// A small node cannot afford one for each of 64 threads, so those past the first ones share.
UnpackingMemory& UnpackingMemoryOfThread() {
  constexpr std::size_t kMostAtOnce = 12;
  static constinit std::array<UnpackingMemory, kMostAtOnce> all{};  // Untouched until it is used.
  static std::atomic<std::size_t> threads = 0;
  thread_local const std::size_t own = threads++ % all.size();
  return all[own];
}

bool UnpackFor(Parts parts, ByteView stored, const packing::PackedFragment::Visit& visit) {
  const auto blocks = packing::PackedFragment::Open(stored);
  const std::optional<ReplyPlan> unpacked =
      blocks ? PlanParts(parts, blocks->span()) : std::nullopt;
  if (!unpacked) return false;
  UnpackingMemory& memory = UnpackingMemoryOfThread();
  const std::scoped_lock lock(memory.mutex);
  const auto wants = [parts](const packing::Strip& strip) {
    return std::ranges::any_of(parts, [&](const auto& part) { return MayTouch(part, strip); });
  };
  return blocks->Unpack(unpacked->blocks.begin, unpacked->blocks.end, memory.room, visit, wants,
                        &memory.work);
}

// `parts` are some of the read's. The body has been checked.
bool Select(const wire::ReadSelection& read, Parts parts, ByteView fragment, ByteSpan out) {
  if (!read.summarized.empty()) {
    summary::Scan scan(parts, std::span(read.summarized).subspan(parts.data() - read.parts.data()));
    const auto take = std::bind_front(&summary::Scan::Take, &scan);
    if (!read.packed) take(0, fragment);
    if (read.packed && !UnpackFor(parts, fragment, take)) return false;
    scan.Write(out);
    return true;
  }
  if (!read.packed) {
    GatherParts(parts, fragment, out);
    return true;
  }
  return UnpackFor(parts, fragment, [&](std::uint32_t offset, ByteView block) {
    GatherFromBlock(parts, offset, block, out);
  });
}

}  // namespace

const FragmentId* FragmentToRead(const wire::DataRequest& request) {
  if (const auto* read = std::get_if<wire::ReadBlocks>(&request.what)) return &read->fragment;
  if (const auto* read = std::get_if<wire::ReadSelection>(&request.what)) return &read->fragment;
  if (const auto* check = std::get_if<wire::CheckFragment>(&request.what)) return &check->fragment;
  return nullptr;
}

std::optional<ReplyPlan> PlanReply(const wire::DataRequest& request, std::uint32_t length) {
  if (const auto* read = std::get_if<wire::ReadBlocks>(&request.what)) {
    return PlanBlocks(*read, length);
  }
  if (const auto* read = std::get_if<wire::ReadSelection>(&request.what)) {
    return PlanSelection(*read, length);
  }
  if (std::holds_alternative<wire::CheckFragment>(request.what)) {
    return ReplyPlan{length, {0, length}, 0};
  }
  return std::nullopt;
}

bool TouchedBlocksMatch(const wire::DataRequest& request, const ReplyPlan& plan, ByteView body) {
  const auto* read = std::get_if<wire::ReadSelection>(&request.what);
  if (read == nullptr || read->packed) return BlocksMatch(body, plan.length, plan.blocks);
  Check(!plan.joint, "a joint read is not answered from one fragment");
  return PartsMatch(read->parts, plan.length, body);
}

bool BuildReply(const wire::DataRequest& request, const ReplyPlan& plan, ByteView body,
                ByteSpan reply) {
  if (const auto* read = std::get_if<wire::ReadSelection>(&request.what)) {
    if (!Select(*read, read->parts, body.first(plan.length), reply)) return false;
    WriteChecksums(reply.first(plan.data_bytes), reply.subspan(plan.data_bytes));
  } else if (std::holds_alternative<wire::ReadBlocks>(request.what)) {
    CopyBlocks(plan, body, reply);
  }
  return true;
}

bool BuildJointReply(const wire::ReadSelection& read, const FindBody& find_body, ByteSpan reply) {
  FragmentId id = read.fragment;
  std::uint64_t selected = 0;
  for (std::size_t next = 0, first_part = 0; next <= read.further.size(); ++next) {
    const bool last = next == read.further.size();
    const std::size_t end = last ? read.parts.size() : read.further[next].first_part;
    const Parts parts = Parts(read.parts).subspan(first_part, end - first_part);
    const auto [length, body] = find_body(id);
    if (body.empty() || !PlanFragment(parts, length, read.packed)) return false;
    const bool sound =
        read.packed ? BlocksMatch(body, length, {0, length}) : PartsMatch(parts, length, body);
    if (!sound || !Select(read, parts, body.first(length), reply.subspan(selected))) return false;
    selected += read.summarized.empty() ? SelectedBytes(parts) : parts.size() * wire::kSummaryBytes;
    if (!last) id = {id.generation, read.further[next].put, read.further[next].index};
    first_part = end;
  }
  WriteChecksums(reply.first(selected), reply.subspan(selected));
  return true;
}

}  // namespace sluice::store
