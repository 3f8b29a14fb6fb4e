#include "transfer/scratch_pool.h"

#include <algorithm>
#include <bit>
#include <vector>

#include <boost/align/aligned_allocator.hpp>
#include <boost/core/noinit_adaptor.hpp>

namespace sluice::transfer {
namespace {

constexpr std::size_t kMaxIdleBytes = 8 * kMiB;
constexpr Duration kTrimAfter = 2s;

using Allocator = boost::alignment::aligned_allocator<std::byte, kCacheLineBytes>;
using Buffer = std::vector<std::byte, boost::noinit_adaptor<Allocator>>;

}  // namespace

struct ScratchPool::Shelf {
  std::vector<Buffer> buffers;  // In the order they came back.
  std::size_t bytes = 0;

  Buffer Remove(std::size_t size) {
    const auto found = std::find_if(buffers.rbegin(), buffers.rend(),
                                    [size](const Buffer& buffer) { return buffer.size() == size; });
    if (found == buffers.rend()) return Buffer(size);
    Buffer buffer = std::move(*found);
    buffers.erase(std::next(found).base());
    bytes -= size;
    return buffer;
  }

  void Add(Buffer buffer) {
    bytes += buffer.size();
    buffers.push_back(std::move(buffer));
    for (; bytes > kMaxIdleBytes; buffers.erase(buffers.begin())) bytes -= buffers.front().size();
  }
};

struct ScratchPool::Loan {
  Loan(std::shared_ptr<Shelf> from, std::size_t size)
      : shelf(std::move(from)), buffer(shelf->Remove(size)) {}
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan() { shelf->Add(std::move(buffer)); }

  std::shared_ptr<Shelf> shelf;
  Buffer buffer;
};

ScratchPool::ScratchPool(io::Loop& loop) : loop_(loop), shelf_(std::make_shared<Shelf>()) {}

Scratch ScratchPool::Take(std::size_t bytes) {
  used_ = true;
  if (!trim_due_) TrimLater();
  auto loan = std::make_shared<Loan>(shelf_, std::bit_ceil(std::max(bytes, kBlockBytes)));
  return {ByteSpan(loan->buffer).first(bytes), std::move(loan)};
}

std::size_t ScratchPool::idle_bytes() const { return shelf_->bytes; }

void ScratchPool::TrimLater() {
  trim_due_ = true;
  loop_.After(kTrimAfter, lifetime_.Guard([this] {
    const bool on_loan = shelf_.use_count() > 1;
    if (std::exchange(used_, false) || on_loan) return TrimLater();
    *shelf_ = {};
    trim_due_ = false;
  }));
}

}  // namespace sluice::transfer
