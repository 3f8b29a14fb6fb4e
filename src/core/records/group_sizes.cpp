#include "core/records/group_sizes.h"

#include <span>

#include "base/checksum.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostSizesApart = 256;

std::uint64_t HashOfGroup(std::string_view group) {
  return DigestOf(std::as_bytes(std::span(group))).low;
}

std::uint32_t& SizeEntryFor(GroupSizes& sizes, std::uint64_t hash) {
  const bool apart = sizes.by_hash.size() < kMostSizesApart || sizes.by_hash.contains(hash);
  return apart ? sizes.by_hash[hash] : sizes.of_others;
}

}  // namespace

void AddSize(std::uint32_t& entry, std::uint32_t size) {
  if (size == GroupSizes::kNone || size == entry) return;
  entry = entry == GroupSizes::kNone ? size : GroupSizes::kSeveral;
}

void GroupSizes::Note(std::string_view group, std::uint32_t ranks) {
  AddSize(SizeEntryFor(*this, HashOfGroup(group)), ranks);
}

void GroupSizes::NoteAll(const GroupSizes& elsewhere) {
  for (auto& [hash, entry] : by_hash) {
    if (!elsewhere.by_hash.contains(hash)) AddSize(entry, elsewhere.of_others);
  }
  for (const auto& [hash, size] : elsewhere.by_hash) AddSize(SizeEntryFor(*this, hash), size);
  AddSize(of_others, elsewhere.of_others);
}

bool GroupSizes::MayHaveHadOther(std::string_view group, std::uint32_t ranks) const {
  const auto found = by_hash.find(HashOfGroup(group));
  const std::uint32_t had = found != by_hash.end() ? found->second : of_others;
  return had != kNone && had != ranks;
}

}  // namespace sluice::core
