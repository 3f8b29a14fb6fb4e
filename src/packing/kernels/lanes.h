// Pushes and pulls bit fields, with the lanes in registers for the length of a pass.
#pragma once

#include "packing/kernels/group.h"

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

class Pusher {
 public:
  explicit Pusher(const LaneWriter& writer)
      : bits_(LoadGroup(writer.lanes.bits)),
        counts_(LoadGroup(writer.lanes.counts)),
        end_(writer.end) {}
  void SaveTo(LaneWriter& writer) const {
    StoreGroup(writer.lanes.bits, LowBits(bits_, counts_));
    StoreGroup(writer.lanes.counts, counts_);
    writer.end = end_;
  }

  // The low bits of each field, up to 32.
  void Push(const Group& fields, const Group& lengths) {
    const Group pushed = LowBits(fields, lengths);
    const Group total = counts_ + lengths;
    const Group words = bits_ << (All(32) - counts_) | pushed >> (total & All(31));
    ForParts([&](std::size_t part) {
      const unsigned full = WhereLess(Part{} + 31, total.parts[part]);
      StoreChosen(end_, full, words.parts[part]);
      end_ += 4 * CountOf(full);
    });
    bits_ = bits_ << lengths | pushed;
    counts_ = total & All(31);
  }

 private:
  Group bits_;  // Those above the count are left over.
  Group counts_;
  std::byte* end_;
};

class Puller {
 public:
  explicit Puller(const LaneReader& reader)
      : bits_(LoadGroup(reader.lanes.bits)),
        counts_(LoadGroup(reader.lanes.counts)),
        words_(reader.words),
        left_(reader.left) {}
  void SaveTo(LaneReader& reader) const {
    StoreGroup(reader.lanes.bits, bits_);
    StoreGroup(reader.lanes.counts, counts_);
    reader.left = left_;
  }

  Group Pull(const Group& lengths) {
    Group words{};
    ForParts([&](std::size_t from_last) {
      const std::size_t part = kParts - 1 - from_last;
      const unsigned lacking = WhereLess(counts_.parts[part], lengths.parts[part]);
      left_ -= static_cast<std::ptrdiff_t>(CountOf(lacking));
      words.parts[part] = LoadChosen(words_ + 4 * (left_ < 0 ? 0 : left_), lacking);
    });
    const Group fields = LowBits(bits_ | words << counts_, lengths);
    bits_ = bits_ >> lengths | words >> (lengths - counts_);
    counts_ = (counts_ - lengths) & All(31);
    return fields;
  }

 private:
  Group bits_;
  Group counts_;
  const std::byte* words_;
  std::ptrdiff_t left_;
};

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
