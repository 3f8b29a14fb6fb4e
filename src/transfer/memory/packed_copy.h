// A copy of some parts' bytes, which stands in for the caller's memory. See journal/early-puts.md.
//
// It is kept as data fragments. A put that is cut alike sends those as they are. Any other unpacks
// them, and so does whoever wants only some bytes.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <vector>

#include "transfer/memory/packer.h"

namespace sluice::transfer {

// Once the copying has ended, any threads may read it at once.
class PackedCopy {
 public:
  // It takes no more than `capacity` for fragments. What does not fit stays in the parts' memory.
  PackedCopy(std::vector<PutJob::Part> parts, std::uint32_t fragment_bytes, std::uint64_t capacity,
             bool packs);

  // Copies about `bytes_each` more on each of up to `threads`, of which the caller's is one. False
  // once the copying has ended.
  bool CopyMore(std::uint64_t bytes_each, std::size_t threads);

  [[nodiscard]] std::uint64_t size() const { return striping_.bytes; }
  // Whether it has no more use for the parts' memory.
  [[nodiscard]] bool whole() const { return parts_.empty(); }

  void Gather(std::uint64_t offset, ByteSpan out) const;
  // That data fragment of a put of all these bytes. Null if it is not ready made.
  [[nodiscard]] const EncodedFragment* Find(const Striping& striping, std::uint64_t fragment) const;
  // Fails if any bytes that it has given out were not those that it was given.
  [[nodiscard]] Status Soundness() const;

 private:
  struct Worker {
    explicit Worker(std::span<const PutJob::Part> parts) : source(parts, scratch) {}

    GrowingScratch scratch;
    PutBytes source;
  };

  void CopyUpTo(std::size_t end, Worker& worker);
  [[nodiscard]] bool CopyFragment(std::size_t index, Worker& worker);

  std::vector<PutJob::Part> parts_;
  std::list<Worker> workers_;
  Striping striping_;
  bool packs_;
  std::uint64_t capacity_;
  std::shared_ptr<std::byte> memory_;
  std::vector<EncodedFragment> fragments_;
  std::atomic<std::size_t> next_ = 0;
  std::atomic<std::uint64_t> used_ = 0;
  std::atomic<bool> full_ = false;
  mutable std::atomic<bool> damaged_ = false;
};

}  // namespace sluice::transfer
