// The numbers of ranks that a stream's groups have had. A job of any of them may still be running,
// so none is ever forgotten. To bound the record, groups after the first few hundred share an
// entry, and each of those may then seem to have had the others' sizes too.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace sluice::core {

struct GroupSizes {
  // Each is the one size that there has been, or one of these.
  static constexpr std::uint32_t kNone = 0;
  static constexpr std::uint32_t kSeveral = UINT32_MAX;

  std::map<std::uint64_t, std::uint32_t> by_hash{};  // Of the group's name.
  std::uint32_t of_others = kNone;

  void Note(std::string_view group, std::uint32_t ranks);
  void NoteAll(const GroupSizes& elsewhere);
  [[nodiscard]] bool MayHaveHadOther(std::string_view group, std::uint32_t ranks) const;
};

// To an entry like those of GroupSizes.
void AddSize(std::uint32_t& entry, std::uint32_t size);

}  // namespace sluice::core
