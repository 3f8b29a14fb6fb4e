#include "protocol/packed_layout.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/listing.h"

namespace sluice::core {
namespace {

constexpr std::uint8_t kNamedList = 16;
constexpr std::uint8_t kListing = 17;

using Patches = std::span<const Patch>;

// All the numbers are encoded in one go, which is several times quicker than one by one.
Bytes Encoded(Patches patches) {
  const std::size_t axes = patches.front().box.start.size();
  std::vector<std::uint64_t> numbers;
  numbers.reserve(1 + 2 * axes * patches.size());
  numbers.push_back(axes);
  for (const Patch& patch : patches) {
    for (const std::uint64_t start : patch.box.start) numbers.push_back(start);
    for (const std::uint64_t count : patch.box.count) numbers.push_back(count);
  }
  Bytes bytes = Encode(numbers);
  bytes.erase(bytes.begin(), std::next(bytes.begin(), int(codec::VarintBytes(numbers.size()))));
  return bytes;
}

// Gathers the arrays that have equal boxes, in the order in which each list is first met.
class Packer {
 public:
  // `patches` are those that cover each of these arrays.
  void Add(Patches patches, ArrayRun run) {
    if (!std::ranges::equal(patches, last_, {}, &Patch::box, &Patch::box)) Find(patches);
    std::vector<ArrayRun>& runs = lists_[place_].runs;
    if (!runs.empty() && runs.back().end_array() == run.first_array &&
        runs.back().element_bytes == run.element_bytes) {
      runs.back().arrays += run.arrays;
    } else {
      runs.push_back(run);
    }
  }

  PackedLayout Finish() && {
    PackedLayout packed;
    codec::Writer writer(packed.outline);
    for (List& list : lists_) {
      for (std::span rest = list.runs; !rest.empty();) {
        if (list.single) {
          packed.outline.insert(packed.outline.end(), list.boxes.begin(), list.boxes.end());
        } else {
          writer.Write(std::pair(kNamedList, list.digest));
        }
        const std::size_t runs = std::min(rest.size(), kMostRunsInPart);
        writer.Write(runs);
        for (const ArrayRun& run : rest.first(runs)) writer.Write(run);
        rest = rest.subspan(runs);
      }
      if (!list.single) packed.lists.push_back(std::move(list.boxes));
    }
    return packed;
  }

 private:
  struct List {
    Bytes boxes;
    bool single = false;
    Digest digest{};
    std::vector<ArrayRun> runs{};
  };

  void Find(Patches patches) {
    List list{.boxes = Encoded(patches), .single = patches.size() == 1};
    list.digest = DigestOf(list.boxes);
    const auto [entry, added] = places_.try_emplace(list.digest, lists_.size());
    if (added) lists_.push_back(std::move(list));
    place_ = entry->second;
    last_ = patches;
  }

  std::vector<List> lists_;
  boost::unordered_flat_map<Digest, std::size_t> places_;
  Patches last_;
  std::size_t place_ = 0;  // Of the list that `last_` has.
};

}  // namespace

Named<PackedLayout> Pack(const Layout& layout) {
  const std::optional<Listing> listing = layout.empty() ? std::nullopt : ListingOf(layout.back());
  Patches rest = Patches(layout).first(layout.size() - (listing ? 1 : 0));
  Packer packer;
  // A patch may span arrays, so the last box of one array may also be the first of the next.
  for (std::uint32_t done = 0; !rest.empty();) {
    const Patch& first = rest.front();
    ArrayRun run{first.first_array + done, first.arrays - done - 1, first.element_bytes,
                 first.offset + done * first.array_bytes()};
    if (done + 1 < first.arrays) {
      packer.Add(rest.first(1), run);
      done += run.arrays;
      continue;
    }
    std::size_t count = 1;
    while (count < rest.size() && rest[count].first_array == run.first_array) ++count;
    run.arrays = 1;
    packer.Add(rest.first(count), run);
    done = count > 1 && rest[count - 1].arrays > 1 ? 1 : 0;
    rest = rest.subspan(count - done);
  }
  PackedLayout packed = std::move(packer).Finish();
  if (listing) {
    codec::Writer writer(packed.outline);
    writer.Write(std::pair(kListing, *listing));
    writer.Write(layout.back().offset);
  }
  const Digest digest = DigestOf(packed.outline);
  return {digest, std::move(packed)};
}

Bytes HeadOf(const LayoutPart& part) {
  const Patch patch{.box = part.box};
  return part.list ? Encode(std::pair(kNamedList, *part.list)) : Encoded({&patch, 1});
}

Box ReadBox(codec::Reader& reader, std::size_t axes) {
  Box box{Dims(axes), Dims(axes)};
  for (std::uint64_t& start : box.start) reader.Read(start);
  for (std::uint64_t& count : box.count) reader.Read(count);
  return box;
}

std::optional<LayoutPart> TakePart(ByteView& outline) {
  codec::Reader reader(outline);
  std::optional<LayoutPart> part(std::in_place);
  const auto kind = reader.Next<std::uint8_t>();
  bool sound = kind <= kMaxAxes || kind == kNamedList;
  if (kind == kListing) {
    Layout alone;
    Append(alone, reader.Next<Listing>());
    reader.Read(alone[0].offset);
    sound = ListingOf(alone[0]) && reader.Finished();
    part->listing = std::move(alone[0]);
  } else if (sound) {
    if (kind == kNamedList) {
      part->list = reader.Next<Digest>();
    } else {
      part->box = ReadBox(reader, kind);
    }
    const std::size_t runs = reader.Length();
    sound = runs > 0 && runs <= kMostRunsInPart;
    part->runs.resize(sound ? runs : 0);
    for (ArrayRun& run : part->runs) reader.Read(run);
  }
  outline = reader.rest();
  if (!sound || !reader.ok()) part.reset();
  return part;
}

}  // namespace sluice::core
