#include "launch/data_folder.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <random>
#include <regex>

#include "base/checksum.h"
#include "io/ownership.h"
#include "launch/flash_note.h"
#include "node/arena_file.h"
#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "sluice-";
constexpr const char* kSignatureName = "owner";
constexpr const char* kMachineName = "machine";
constexpr const char* kFlashSignature = "user.sluice.owner";

const char* NameOf(DataKind kind) { return kind == DataKind::kMemory ? "memory" : "flash"; }

// So that a restart needs no room in a file system that is full.
Status WriteIfChanged(const fs::path& file, const std::string& text) {
  return wire::ReadText(file) == text ? Status() : wire::WriteText(file, text);
}

}  // namespace

std::string DataFolder::OriginOf(const fs::path& cluster_folder) {
  std::error_code unresolved;
  const fs::path folder = fs::weakly_canonical(fs::absolute(cluster_folder), unresolved) / "";
  return fmt::format("{:016x}", ChecksumOf(as_bytes(std::span(folder.native()))));
}

std::string DataFolder::NameFor(const fs::path& cluster_folder, std::string_view cluster_id,
                                NodeId node, DataKind kind) {
  return fmt::format("{}{}-{}-{}-{}", kPrefix, OriginOf(cluster_folder), cluster_id, node,
                     NameOf(kind));
}

fs::path DataFolder::Renamed(const fs::path& path) {
  constexpr int kLetters = 10;
  std::string name = path.filename();
  name.resize(name.rfind('-') + 1);
  name += NameOf(At(path).value_or(DataFolder{}).kind);
  std::random_device random;
  std::uniform_int_distribution<int> letter('a', 'z');
  for (int count = 0; count < kLetters; ++count) name += static_cast<char>(letter(random));
  return path.parent_path() / name;
}

std::optional<DataFolder> DataFolder::At(const fs::path& path) {
  static const std::regex kName(
      fmt::format("{}([0-9a-f]{{16}})-(.+)-([0-9]{{1,4}})-([a-z]+)", kPrefix));
  const std::string name = path.filename();
  std::smatch parts;
  if (!std::regex_match(name, parts, kName)) return std::nullopt;
  const bool flash = parts.str(4).starts_with(NameOf(DataKind::kFlash));
  return DataFolder{path, parts[1], parts[2], static_cast<NodeId>(std::stoi(parts[3])),
                    flash ? DataKind::kFlash : DataKind::kMemory};
}

std::vector<DataFolder> DataFolder::FindIn(const fs::path& parent) {
  std::vector<DataFolder> found;
  for (const fs::path& path : EntriesStartingWith(parent, kPrefix)) {
    struct stat info {};
    if (::lstat(path.c_str(), &info) != 0 || info.st_uid != ::geteuid()) continue;
    if (auto folder = At(path); folder && S_ISDIR(info.st_mode)) found.push_back(*folder);
  }
  return found;
}

bool DataFolder::Exists() const { return io::IsOwn(path); }

bool DataFolder::IsEmpty() const {
  if (At(path).value_or(DataFolder{}).kind == DataKind::kMemory) return node::ArenaBytes(path) == 0;
  std::error_code unreadable;
  for (fs::directory_iterator entry(path, unreadable); entry != end(entry);
       entry.increment(unreadable)) {
    if (entry->path().filename() != kFlashNoteName) return false;
  }
  return !unreadable;
}

std::optional<DataFolder> DataFolder::MovedTo(const fs::path& place) const {
  const DataFolder there{place / path.filename()};
  const bool moved = there.Exists() && (!Exists() || (IsEmpty() && !there.IsEmpty()));
  return moved ? std::optional(there) : std::nullopt;
}

std::uint64_t DataFolder::BytesUsed() const {
  constexpr std::uint64_t kStatBlockBytes = 512;
  std::uint64_t bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path, error); entry != end(entry);
       entry.increment(error)) {
    struct stat info {};
    if (::lstat(entry->path().c_str(), &info) == 0) bytes += info.st_blocks * kStatBlockBytes;
  }
  return bytes;
}

Status DataFolder::Remove() const {
  if (io::IsForeign(path)) return {};
  std::error_code error;
  // Several tasks of a job may be removing the same tree.
  do {
    fs::remove_all(path, error);
  } while (error == std::errc::no_such_file_or_directory);
  if (!error || error == std::errc::not_a_directory) return {};
  return Fail(wire::FileError("remove", path, error.value()));
}

Status DataFolder::Sign(const fs::path& node_folder, const std::string& machine) const {
  const std::string signature = fs::absolute(node_folder);
  if (kind == DataKind::kMemory) {
    return WriteIfChanged(path / kSignatureName, signature).and_then([&] {
      return WriteIfChanged(path / kMachineName, machine);
    });
  }
  if (::setxattr(path.c_str(), kFlashSignature, signature.data(), signature.size(), 0) == 0) {
    return {};
  }
  return Fail(wire::FileError("sign", path, errno));
}

std::optional<fs::path> DataFolder::Signer() const {
  if (!Exists()) return std::nullopt;
  if (kind == DataKind::kFlash) {
    std::array<char, PATH_MAX> text{};
    const ssize_t bytes = ::getxattr(path.c_str(), kFlashSignature, text.data(), text.size());
    return bytes > 0 ? std::optional(fs::path(text.begin(), text.begin() + bytes)) : std::nullopt;
  }
  const auto signature = wire::ReadText(path / kSignatureName);
  return signature ? std::optional<fs::path>(*signature) : std::nullopt;
}

bool DataFolder::WasSignedOn(const std::string& machine) const {
  return Exists() && wire::ReadText(path / kMachineName) == machine;
}

std::uint64_t RandomId() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

Status CreatePrivateFolder(const fs::path& path) {
  struct stat info {};
  if ((::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) || ::lstat(path.c_str(), &info) != 0) {
    return Fail(wire::FileError("create", path, errno));
  }
  if (info.st_uid == ::geteuid()) return {};
  return Fail(Code::kDenied, "{} belongs to another user", Quoted(path.native()));
}

Status CreateFolders(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) return Fail(wire::FileError("create", path, error.value()));
  return {};
}

std::vector<fs::path> EntriesStartingWith(const fs::path& folder, std::string_view prefix) {
  std::vector<fs::path> found;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix)) found.push_back(entry->path());
  }
  return found;
}

}  // namespace sluice::launch
