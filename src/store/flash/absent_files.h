// The spill files that have vanished under this process, or are not all there. They may only have
// been moved away, or be on their way back.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "io/directory.h"
#include "store/flash/segment.h"

namespace sluice::store {

struct SegmentFile {
  std::string name;
  std::uint64_t bytes = 0;
  SegmentNumber number = 0;  // This process's for it, or 0 if it is no segment.
};

class AbsentFiles {
 public:
  using IsBack = std::function<bool(const SegmentFile&)>;

  // It forgets the oldest past `most_bytes`, which no flash could hold beside the rest.
  explicit AbsentFiles(std::uint64_t most_bytes) : most_bytes_(most_bytes) {}

  void Add(const SegmentFile& file);
  void Remove(const SegmentFile& file);
  [[nodiscard]] bool Has(const SegmentFile& file) const { return files_.contains(KeyOf(file)); }
  [[nodiscard]] bool empty() const { return files_.empty(); }
  // From any thread.
  [[nodiscard]] bool MayHold(Generation generation) const { return generation < end_; }

  // Each takes out those that are back, and stops after a few that are not. The first begins with
  // the likeliest to hold the generation, and the second where it last stopped.
  void TakeThoseWith(Generation generation, const IsBack& is_back);
  void TakeInTurn(const IsBack& is_back);

 private:
  using Key = std::pair<Generation, std::string>;  // The newest that it holds, and its name.

  [[nodiscard]] static Key KeyOf(const SegmentFile& file);
  // Returns where to go on.
  Key TakeFrom(const Key& first, const IsBack& is_back);
  void PublishEnd();

  const std::uint64_t most_bytes_;
  std::map<Key, SegmentFile> files_;
  std::uint64_t bytes_ = 0;
  Key turn_;
  std::atomic<Generation> end_{};
};

}  // namespace sluice::store
