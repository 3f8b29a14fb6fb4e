#include "store/reply_plan.h"

#include <algorithm>
#include <bitset>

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

std::optional<ReplyPlan> PlanSelection(const wire::ReadSelection& read, std::uint32_t length) {
  std::uint64_t selected = 0;
  std::uint64_t begin = length;
  std::uint64_t end = 0;
  for (const auto& [pattern, from, to] : read.parts) {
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

void CopyBlocks(const ReplyPlan& plan, ByteView body, ByteSpan reply) {
  const ByteView data = body.subspan(plan.blocks.begin, plan.blocks.bytes());
  const ByteView sums =
      body.subspan(plan.blocks.SumsOffset(plan.length), ChecksumBytes(data.size()));
  std::ranges::copy(sums, std::ranges::copy(data, reply.begin()).out);
}

void Select(const wire::ReadSelection& read, ByteView body, ByteSpan reply) {
  std::uint64_t selected = 0;
  for (const auto& [pattern, from, to] : read.parts) {
    if (from == to) continue;
    geometry::Gather(body.data(), pattern, from, reply.subspan(selected, to - from));
    selected += to - from;
  }
  WriteChecksums(reply.first(selected), reply.subspan(selected));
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
  if (read == nullptr) return BlocksMatch(body, plan.length, plan.blocks);
  std::bitset<kMaxFragmentBytes / kBlockBytes> checked;
  for (const auto& [pattern, from, to] : read->parts) {
    for (std::uint64_t position = from; position < to;) {
      const auto block = static_cast<std::uint32_t>(pattern.OffsetOf(position) / kBlockBytes);
      const std::uint32_t begin = block * kBlockBytes;
      const std::uint32_t end = std::min<std::uint32_t>(begin + kBlockBytes, plan.length);
      if (!checked[block] && !BlocksMatch(body, plan.length, {begin, end})) return false;
      checked.set(block);
      position = pattern.PositionsBefore(end);
    }
  }
  return true;
}

void BuildReply(const wire::DataRequest& request, const ReplyPlan& plan, ByteView body,
                ByteSpan reply) {
  if (const auto* read = std::get_if<wire::ReadSelection>(&request.what)) {
    Select(*read, body, reply);
  } else if (std::holds_alternative<wire::ReadBlocks>(request.what)) {
    CopyBlocks(plan, body, reply);
  }
}

}  // namespace sluice::store
