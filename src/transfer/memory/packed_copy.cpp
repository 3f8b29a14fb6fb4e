#include "transfer/memory/packed_copy.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "io/threads.h"
#include "packing/packed_fragment.h"
#include "transfer/memory/fresh_pages.h"

namespace sluice::transfer {
namespace {

bool UnpackRange(ByteView stored, std::uint32_t from, ByteSpan out) {
  const auto blocks = packing::PackedFragment::Open(stored);
  const auto room = std::make_unique_for_overwrite<std::byte[]>(packing::kUnpackingBytes);
  const auto take = [&](std::uint32_t offset, ByteView block) {
    block = block.subspan(from - std::min(from, offset));
    block = block.first(std::min(block.size(), out.size()));
    std::ranges::copy(block, out.begin());
    out = out.subspan(block.size());
  };
  return blocks &&
         blocks->Unpack(from, from + out.size(), {room.get(), packing::kUnpackingBytes}, take);
}

}  // namespace

PackedCopy::PackedCopy(std::vector<PutJob::Part> parts, std::uint32_t fragment_bytes,
                       std::uint64_t capacity, bool packs)
    : parts_(std::move(parts)),
      striping_{workers_.emplace_back(parts_).source.size(), fragment_bytes},
      packs_(packs),
      capacity_(std::min(capacity, size())),
      memory_(MapFreshPages(capacity_)),
      fragments_(striping_.data_fragments()) {}

bool PackedCopy::CopyMore(std::uint64_t bytes_each, std::size_t threads) {
  const std::size_t each = DivideUp(bytes_each, striping_.fragment_bytes);
  threads = std::clamp<std::size_t>((fragments_.size() - next_) / each, 1, threads);
  const std::size_t end = std::min(fragments_.size(), next_ + each * threads);
  while (workers_.size() < threads) workers_.emplace_back(parts_);
  {
    std::vector<Result<io::Thread>> helpers;  // Those that have started do the work of any other.
    for (auto worker = std::next(workers_.begin()); helpers.size() + 1 < threads; ++worker) {
      helpers.push_back(io::Thread::Start([this, end, worker] { CopyUpTo(end, *worker); }));
    }
    CopyUpTo(end, workers_.front());
  }
  next_ = end;
  if (!full_ && end < fragments_.size()) return true;
  while (workers_.size() > (full_ ? 1 : 0)) workers_.pop_back();
  if (!full_) parts_ = {};
  return false;
}

void PackedCopy::CopyUpTo(std::size_t end, Worker& worker) {
  try {
    for (std::size_t index = next_++; index < end && !full_; index = next_++) {
      if (!CopyFragment(index, worker)) full_ = true;
    }
  } catch (const std::bad_alloc&) {
    full_ = true;
  }
}

bool PackedCopy::CopyFragment(std::size_t index, Worker& worker) {
  if (!memory_) return false;
  const bool pack = packs_ && striping_.Span(index) > kBlockBytes;
  EncodedFragment made = EncodeData(worker.source, striping_, index, pack, worker.scratch);
  const std::size_t length = made.stored->bytes.size();
  const std::uint64_t at = used_.fetch_add(length);
  if (at + length > capacity_) return false;
  std::ranges::copy(made.stored->bytes, memory_.get() + at);
  const auto kept = std::make_shared<Fragment>(*made.stored);
  kept->bytes = {memory_.get() + at, length};
  kept->scratch = memory_;
  made.stored = kept;
  fragments_[index] = std::move(made);
  return true;
}

void PackedCopy::Gather(std::uint64_t offset, ByteSpan out) const {
  while (!out.empty()) {
    const EncodedFragment& fragment = fragments_[offset / striping_.fragment_bytes];
    const std::uint32_t from = offset % striping_.fragment_bytes;
    const ByteSpan own =
        out.first(std::min<std::size_t>(out.size(), striping_.fragment_bytes - from));
    if (!fragment.stored) {
      workers_.front().source.Gather(offset, own);
    } else if (!fragment.packed()) {
      std::ranges::copy(fragment.stored->bytes.subspan(from, own.size()), own.begin());
    } else if (!UnpackRange(fragment.stored->bytes, from, own)) {
      damaged_ = true;
    }
    offset += own.size();
    out = out.subspan(own.size());
  }
}

const EncodedFragment* PackedCopy::Find(const Striping& striping, std::uint64_t fragment) const {
  if (striping.fragment_bytes != striping_.fragment_bytes || striping.Span(fragment) == 0) {
    return nullptr;
  }
  const EncodedFragment& found = fragments_[striping.OffsetOf(fragment) / striping.fragment_bytes];
  return found.stored ? &found : nullptr;
}

Status PackedCopy::Soundness() const {
  if (!damaged_) return {};
  return Fail(Code::kSystem, "the put's copy of its arrays was damaged in this process's memory");
}

}  // namespace sluice::transfer
