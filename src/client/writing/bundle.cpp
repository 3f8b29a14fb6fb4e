#include "client/writing/bundle.h"

#include <algorithm>

#include "client/writing/batch.h"
#include "client/writing/contents.h"

namespace sluice::client {

std::shared_ptr<Bundle> Bundle::Of(std::shared_ptr<const Schema> schema,
                                   std::span<const Source> pieces, Memory memory) {
  if (pieces.size() != 1 || pieces[0].list) return nullptr;
  auto bundle = std::make_shared<Bundle>(std::move(schema), memory);
  return bundle->Take(pieces) ? bundle : nullptr;
}

bool Bundle::Take(std::span<const Source> pieces) {
  // It leaves a batch room for the seal.
  if (pieces.size() != 1 || pieces[0].list || puts_.size() + 1 >= kMostInBatch) return false;
  const Source& piece = pieces[0];
  const Result<std::uint32_t> number = CheckSource(*schema_, piece);
  if (!number) return false;
  const Declaration& declaration = schema_->declaration();
  const ArraySpec& array = declaration.arrays[*number];
  const std::uint64_t bytes = BytesIfSmall(pieces).value_or(0);
  if (array.shared || array.fixed || array.keep_bits > 0 || array.dtype != piece.dtype ||
      bytes == 0 || bytes > declaration.expected_bytes.value_or(bytes)) {
    return false;
  }
  const transfer::PutJob::Part part = StoredPart(piece, array);
  Put put{*number, this->bytes(), bytes, part.grid, piece.box};
  if (puts_.size() == puts_.capacity()) puts_.reserve(std::max<std::size_t>(4 * puts_.size(), 8));
  if (memory_ == Memory::kCopied) {
    bytes_.resize(put.offset + bytes);
    part.Gather(0, ByteSpan(bytes_).last(bytes));
  } else {
    if (piece.may_change) return false;
    put.data = piece.data;
    if (part.pattern.run_bytes != bytes) put.strides = piece.strides;
  }
  puts_.push_back(std::move(put));
  return true;
}

const std::byte* Bundle::DataOf(const Put& put) const {
  return memory_ == Memory::kCopied ? &bytes_[put.offset] : static_cast<const std::byte*>(put.data);
}

void Bundle::CopyOut(const Put& put, ByteSpan to) const {
  if (put.strides.empty()) {
    std::copy_n(DataOf(put), put.bytes, to.begin());
    return;
  }
  const auto pattern = geometry::Strided::Of(put.box.count, put.strides, SizeOf(put.grid.dtype));
  geometry::Gather(DataOf(put), pattern, 0, to.first(put.bytes));
}

Source Bundle::PieceAt(std::size_t index) const {
  const Put& put = puts_[index];
  const ArraySpec& array = schema_->declaration().arrays[put.array];
  return {array.name, put.box, array.dtype, DataOf(put), put.strides};
}

Bytes Bundle::Places() const {
  std::vector<Source> pieces;
  pieces.reserve(size());
  for (std::size_t index = 0; index < size(); ++index) pieces.push_back(PieceAt(index));
  return UnsavedPuts::PlacesOf(pieces);
}

std::vector<const Bundle::Put*> Bundle::InSeries() const {
  std::vector<const Put*> order(size());
  std::ranges::transform(puts_, order.begin(), [](const Put& put) { return &put; });
  if (std::ranges::adjacent_find(puts_, std::greater_equal(), &Put::array) == puts_.end())
    return order;
  std::ranges::stable_sort(order, {}, &Put::array);
  std::vector<std::uint32_t> rounds(size());
  const auto round = [&](const Put* put) -> std::uint32_t& { return rounds[put - puts_.data()]; };
  for (std::size_t at = 1; at < size(); ++at) {
    if (order[at]->array == order[at - 1]->array) round(order[at]) = round(order[at - 1]) + 1;
  }
  std::ranges::stable_sort(order, {}, round);
  return order;
}

PutCall Bundle::CallOf(std::shared_ptr<const Bundle> bundle, Step step) {
  const Put& first = bundle->puts_.front();
  PutContents outline;
  core::Append(outline.layout, first.array, SizeOf(first.grid.dtype), first.box);
  outline.packed = core::Pack(outline.layout);
  return {.step = step,
          .schema = bundle->schema_,
          .seal = false,
          .contents = std::make_shared<const PutContents>(std::move(outline)),
          .bundle = std::move(bundle)};
}

}  // namespace sluice::client
