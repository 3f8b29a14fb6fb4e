#include "client/writing/contents.h"

#include "base/text.h"
#include "client/pieces/shared_values.h"
#include "client/writing/put_buffer.h"
#include "geometry/box.h"
#include "protocol/listing.h"

namespace sluice::client {
namespace {

// The nodes would say so only once all of the put has been read, to see whether it is a repeat.
Status CheckBytes(const core::Layout& layout, const Declaration& declaration, Rank rank) {
  const std::uint64_t bytes = core::BytesOf(layout);
  if (bytes > kMaxPutBytes) {
    return Fail(Code::kTooLarge, "a put of {} bytes passes the limit of {}: divide it", bytes,
                FormatSize(kMaxPutBytes));
  }
  const std::uint64_t declared = declaration.expected_bytes.value_or(kMaxPutBytes);
  if (bytes - core::TableBytesOf(layout) <= declared) return {};
  return Fail(Code::kInvalidArgument, "rank {} takes it past the {} bytes declared", rank,
              declared);
}

}  // namespace

std::optional<std::uint64_t> BytesIfSmall(std::span<const Source> pieces) {
  std::uint64_t bytes = 0;
  for (const Source& piece : pieces) {
    bytes +=
        std::min(geometry::Elements(piece.box.count), kMostSmallPutBytes + 1) * SizeOf(piece.dtype);
    if (bytes > kMostSmallPutBytes) return std::nullopt;
  }
  return bytes;
}

Result<PutContents> ArrangePieces(const Schema& schema, Rank participant,
                                  const std::vector<Source>& pieces) {
  Result<PutContents> contents = ContentsOf(schema, participant, pieces);
  if (!contents) return contents;
  if (Status fits = CheckBytes(contents->layout, schema.declaration(), participant); !fits) {
    return Fail(std::move(fits.error()));
  }
  contents->packed = core::Pack(contents->layout);
  return contents;
}

Result<PutContents> ArrangePut(PutCall& call, Rank participant) {
  if (Status taken = TakeShared(*call.schema, call.pieces, call.shared); !taken) {
    return Fail(std::move(taken.error()));
  }
  Result<PutContents> contents = ArrangePieces(*call.schema, participant, call.pieces);
  if (!contents) return contents;
  for (transfer::PutJob::Part& part : contents->parts) {
    const auto copy = call.copies.find(part.base);
    if (copy != call.copies.end()) part.copy = copy->second;
  }
  return contents;
}

Status CopyBytes(const PutContents& contents, ByteSpan to) {
  for (const transfer::PutJob::Part& part : contents.parts) {
    const std::uint64_t bytes = part.pattern.bytes();
    part.Gather(0, to.first(bytes));
    to = to.subspan(bytes);
  }
  return contents.TakeFlaws();
}

Status TakeFlaws(const PutCall& call) {
  const Status own = call.contents->TakeFlaws();
  return own && call.buffer ? call.buffer->TakeFlaws() : own;
}

}  // namespace sluice::client
