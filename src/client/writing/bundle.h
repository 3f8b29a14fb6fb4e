// Plain small puts, which stand in a writer's line as one call. See journal/bundles.md.
//
// A put is plain if it is one box of an ordinary array, and is stored as it is given. Like a batch,
// a bundle is only ever good news: unless all its puts are saved, each is made anew by itself.
#pragma once

#include <span>
#include <vector>

#include "client/states/states.h"

namespace sluice::client {

class Bundle {
 public:
  struct Put {
    std::uint32_t array = 0;
    std::uint64_t offset = 0;  // Among the bytes of all.
    std::uint64_t bytes = 0;
    packing::Grid grid{};
    Box box{};
    const void* data = nullptr;           // As in its piece, unless the bundle has a copy.
    std::vector<std::int64_t> strides{};  // Likewise.
  };
  // A draft's caller has its memory back at once. That of a started put stays until the put ends.
  enum class Memory : std::uint8_t { kCopied, kBorrowed };

  // Null unless `pieces` are a sound and plain put, which is then its first.
  [[nodiscard]] static std::shared_ptr<Bundle> Of(std::shared_ptr<const Schema> schema,
                                                  std::span<const Source> pieces, Memory memory);
  Bundle(std::shared_ptr<const Schema> schema, Memory memory)
      : schema_(std::move(schema)), memory_(memory) {}

  // False if it is full, or `pieces` are no such put. Nothing has changed then, or if this throws.
  [[nodiscard]] bool Take(std::span<const Source> pieces);

  [[nodiscard]] const std::shared_ptr<const Schema>& schema() const { return schema_; }
  [[nodiscard]] std::size_t size() const { return puts_.size(); }
  [[nodiscard]] std::uint64_t bytes() const {
    return puts_.empty() ? 0 : puts_.back().offset + puts_.back().bytes;
  }
  // To the start of `to`.
  void CopyOut(const Put& put, ByteSpan to) const;
  // The put's piece, which may point into this.
  [[nodiscard]] Source PieceAt(std::size_t index) const;
  // As UnsavedPuts encodes them.
  [[nodiscard]] Bytes Places() const;
  // Each array's first put in the order of the arrays, then each one's second, and so on. So they
  // form few series, and no put passes one that it may meet.
  [[nodiscard]] std::vector<const Put*> InSeries() const;

  // The call that stands for it. Its contents only give the outline of the first put.
  [[nodiscard]] static PutCall CallOf(std::shared_ptr<const Bundle> bundle, Step step);

 private:
  [[nodiscard]] const std::byte* DataOf(const Put& put) const;

  std::shared_ptr<const Schema> schema_;
  Memory memory_;
  std::vector<Put> puts_;
  Bytes bytes_;
};

}  // namespace sluice::client
