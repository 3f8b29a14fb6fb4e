#include "protocol/batches.h"

#include <algorithm>
#include <span>

#include <boost/endian/conversion.hpp>

namespace sluice::core {
namespace {

// Empty unless the put may be part of a series.
Layout PiecesOf(const Member& member) {
  if (member.seal || !member.layout || !member.layout->body || !member.shared.empty() ||
      member.fixed || !member.series.empty()) {
    return {};
  }
  const PackedLayout& body = *member.layout->body;
  ByteView outline = body.outline;
  const std::optional<LayoutPart> part = TakePart(outline);
  if (!part || !outline.empty() || part->runs.size() != 1 || part->runs[0].arrays != 1) return {};
  const ArrayRun& run = part->runs[0];
  Layout pieces;
  if (!part->list) {
    Append(pieces, run.first_array, run.element_bytes, part->box);
  } else if (body.lists.size() == 1) {
    codec::Reader reader(body.lists[0]);
    const auto axes = reader.Next<std::uint8_t>();
    while (axes > 0 && axes <= kMaxAxes && reader.ok() && !reader.Finished()) {
      Append(pieces, run.first_array, run.element_bytes, ReadBox(reader, axes));
    }
  }
  return pieces;
}

// Takes the first member off `rest`, with all that can follow it in a series.
Member TakeSeries(std::span<Member>& rest) {
  Member head = std::move(rest.front());
  Layout layout = PiecesOf(head);
  std::size_t pieces = layout.size();
  for (rest = rest.subspan(1); !layout.empty() && !rest.empty(); rest = rest.subspan(1)) {
    const Member& next = rest.front();
    if (next.participant != head.participant || next.author != head.author ||
        next.start != head.start + BytesOf(layout)) {
      break;
    }
    const Layout more = PiecesOf(next);
    pieces += more.size();
    if (more.empty() || pieces > kMaxPieces || !MayFollow(layout, more[0].first_array)) {
      break;
    }
    for (const Patch& piece : more)
      Append(layout, piece.first_array, piece.element_bytes, piece.box);
    head.Extend(next.contents);
    head.spent_ms = std::max(head.spent_ms, next.spent_ms);
  }
  if (!layout.empty() && !head.series.empty()) head.layout = Pack(layout);
  return head;
}

}  // namespace

void Member::Extend(const Digest& more) {
  const std::uint64_t low = boost::endian::native_to_little(more.low);
  const ByteView bytes = std::as_bytes(std::span(&low, 1));
  series.insert(series.end(), bytes.begin(), bytes.end());
}

std::vector<Member> Condense(std::vector<Member> members) {
  std::vector<Member> fewer;
  for (std::span<Member> rest = members; !rest.empty();) fewer.push_back(TakeSeries(rest));
  return fewer;
}

}  // namespace sluice::core
