#include "client/packed_pieces.h"

#include "client/handles.h"
#include "client/packing_setting.h"
#include "transfer/memory/packed_copy.h"
#include "transfer/parallel_path.h"

namespace sluice::client {

bool PackedPieces::Suit(const Writer& writer) {
  const Result<transfer::Packing> packing = PackingFromEnvironment();
  return packing == transfer::Packing::kAlways ||
         (packing == transfer::Packing::kForSpeed && writer.handle_->state->packing_pays);
}

Result<const void*> PackedPieces::Add(const Source& piece) {
  constexpr std::uint64_t kBytesWorthAThread = 8 * kMiB;
  const transfer::PutJob::Part part = StoredPart(piece, {piece.array, piece.dtype, {}});
  const auto copy = std::make_shared<transfer::PackedCopy>(
      std::vector{part}, StripePolicy().max_fragment_bytes, part.pattern.bytes(), true);
  const std::size_t threads = transfer::Parallelism::OfThisProcess().most_threads;
  while (copy->CopyMore(kBytesWorthAThread, threads)) {
  }
  if (!copy->whole()) return Fail(Code::kSystem, "out of memory");
  return copies_.emplace(copy.get(), copy).first->first;
}

Bytes PackedPieces::Unpack(const void* name) const {
  const transfer::PackedCopy& copy = *copies_.at(name);
  Bytes values(copy.size());
  copy.Gather(0, values);
  return values;
}

}  // namespace sluice::client
