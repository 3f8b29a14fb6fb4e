#include "transfer/combining/hold.h"

#include "base/checksum.h"

namespace sluice::transfer {

// The count has a block of its own, and then comes the ring. The name changes with that.
Hold::Hold(io::Loop& loop, std::string_view name, std::size_t bytes)
    : neighbours_(loop.Meet(fmt::format("{}-1-{}", name, bytes), kBlockBytes + bytes, [] {})),
      taken_(*reinterpret_cast<std::atomic<std::uint64_t>*>(neighbours_->memory().data())),
      ring_(neighbours_->memory().last(bytes)) {}

Hold::Berth Hold::Take(std::uint64_t bytes) {
  if (bytes > own_.bytes || BytesOf(own_).empty()) {
    own_ = {taken_.fetch_add(bytes), bytes};
    if (BytesOf(own_).empty()) own_.start = taken_.fetch_add(bytes);  // It met the ring's end.
    neighbours_->NoteTaken(own_.start, bytes);
  }
  return {own_.start, bytes};
}

ByteSpan Hold::BytesOf(Berth berth) const {
  const ByteSpan rest = ring_.subspan(berth.start % ring_.size());
  const bool is_kept = berth.bytes <= rest.size() && taken_ - berth.start <= ring_.size();
  return is_kept ? rest.first(berth.bytes) : ByteSpan();
}

}  // namespace sluice::transfer
