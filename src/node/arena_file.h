// The arena's file in a node's memory folder.
//
// A file with a name outlives every process, and one without is freed with its last descriptor. To
// outlive the node but not its job, the arena is kept open by another process of that job, and its
// name becomes a link to that descriptor under /proc.
#pragma once

#include <filesystem>

#include "base/basics.h"
#include "io/descriptor.h"

namespace sluice::node {

[[nodiscard]] std::filesystem::path ArenaIn(const std::filesystem::path& memory_folder);
// 0 if there is none, or its holder has ended. Fails if that cannot be told.
[[nodiscard]] Result<std::uint64_t> ArenaBytes(const std::filesystem::path& memory_folder);

// Whether a folder that is not this user's, or cannot be reached, may have an arena in it.
[[nodiscard]] bool MayHideArena(const std::filesystem::path& memory_folder);

// What has become of the name of an arena that a node has open. One that a holder has taken is
// meant to end with its job, and counts as in place.
enum class ArenaPlace : std::uint8_t { kInPlace, kElsewhere, kDeleted };
[[nodiscard]] ArenaPlace PlaceOfArena(const std::filesystem::path& memory_folder, int descriptor);

struct HeldArena {
  io::Descriptor arena;
  io::Descriptor lock;  // Shows that the holder lives, also where its process cannot be seen.
  io::Descriptor folder;

  // False once the node has deleted it. A mount that covers its folder changes nothing.
  [[nodiscard]] bool IsWanted() const;
};

// Makes the arena last only while the result, or the node, has it open. Empty if there is no arena
// to be taken yet.
[[nodiscard]] Result<HeldArena> HoldArena(const std::filesystem::path& memory_folder, pid_t node);
// The path of the descriptor that holds it, or nothing.
[[nodiscard]] std::filesystem::path HolderOfArena(const std::filesystem::path& memory_folder);
// Needs no sight of the folder.
[[nodiscard]] bool StillHoldsArena(const std::filesystem::path& holder,
                                   const std::filesystem::path& memory_folder);
// Whether a node that looks in the folder finds it.
[[nodiscard]] bool IsArenaOf(const std::filesystem::path& memory_folder,
                             const io::Descriptor& held);

}  // namespace sluice::node
