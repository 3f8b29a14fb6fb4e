// The folders in which a node keeps its memory and its flash. Their names say whose they are, so
// they can be found after the cluster's own folder is gone.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/basics.h"
#include "base/era.h"
#include "base/striping.h"

namespace sluice::launch {

inline constexpr const char* kSharedMemory = "/dev/shm";

enum class DataKind : std::uint8_t { kMemory, kFlash };

struct DataFolder {
  std::filesystem::path path;
  std::string origin{};  // OriginOf the cluster's folder, at the path where the node first ran.
  std::string cluster_id{};
  NodeId node = 0;
  DataKind kind = DataKind::kMemory;

  // A digest of the folder's path.
  [[nodiscard]] static std::string OriginOf(const std::filesystem::path& cluster_folder);
  [[nodiscard]] static std::string NameFor(const std::filesystem::path& cluster_folder,
                                           std::string_view cluster_id, NodeId node, DataKind kind);
  // The same with letters added that nobody can foresee, so that no other folder has its name.
  [[nodiscard]] static std::filesystem::path Renamed(const std::filesystem::path& path);
  // Empty unless NameFor made the name, so that nothing else is ever removed.
  [[nodiscard]] static std::optional<DataFolder> At(const std::filesystem::path& path);
  // This user's, directly in `parent`.
  [[nodiscard]] static std::vector<DataFolder> FindIn(const std::filesystem::path& parent);

  // Another user's folder of that name counts as none, here and below.
  [[nodiscard]] bool Exists() const;
  // It has neither an arena nor a spill file.
  [[nodiscard]] bool IsEmpty() const;
  // If it is missing or emptied, and `place` has it: a folder keeps its name when it is moved.
  [[nodiscard]] std::optional<DataFolder> MovedTo(const std::filesystem::path& place) const;
  // What its files take of their file system.
  [[nodiscard]] std::uint64_t BytesUsed() const;
  [[nodiscard]] Status Remove() const;

  // The path of the node's own folder, as of its last start. Memory also bears the machine's name.
  [[nodiscard]] Status Sign(const std::filesystem::path& node_folder,
                            const std::string& machine) const;
  [[nodiscard]] std::optional<std::filesystem::path> Signer() const;
  // Of memory: whether it was signed while its machine had this name. Never if an earlier release
  // signed it.
  [[nodiscard]] bool WasSignedOn(const std::string& machine) const;

  bool operator==(const DataFolder&) const = default;
};

// Never 0.
[[nodiscard]] std::uint64_t RandomId();

// Creates a folder for its owner only. If it exists, it must belong to this user.
[[nodiscard]] Status CreatePrivateFolder(const std::filesystem::path& path);
// Creates a folder and its parents as mkdir -p would.
[[nodiscard]] Status CreateFolders(const std::filesystem::path& path);
// Empty if the folder cannot be listed.
[[nodiscard]] std::vector<std::filesystem::path> EntriesStartingWith(
    const std::filesystem::path& folder, std::string_view prefix);

}  // namespace sluice::launch
