#include "settings/own_folder.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "io/descriptor.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

constexpr mode_t kOthersWrite = S_IWGRP | S_IWOTH;

// Of the name and of what it links to, the one that is neither `user`'s nor root's.
std::optional<uid_t> StrangerAt(const fs::path& path, uid_t user) {
  for (const auto look : {::lstat, ::stat}) {
    struct stat found {};
    if (look(path.c_str(), &found) == 0 && found.st_uid != user && found.st_uid != 0)
      return found.st_uid;
  }
  return std::nullopt;
}

// Some file systems show an account's files under another number, as NFS does with root's.
bool NewFilesBelongTo(uid_t owner, const fs::path& folder) {
  std::string name = folder / ".draft-XXXXXX";
  const io::Descriptor file(::mkostemp(name.data(), O_CLOEXEC));
  if (!file) return false;
  ::unlink(name.c_str());
  struct stat made {};
  return ::fstat(file.get(), &made) == 0 && made.st_uid == owner;
}

// Whether the group, and all others, may replace anybody's files in that folder.
mode_t WhoMayReplaceIn(const fs::path& folder) {
  struct stat found {};
  const bool is_open = ::stat(folder.c_str(), &found) == 0 && (found.st_mode & S_ISVTX) == 0;
  return is_open ? found.st_mode & kOthersWrite : 0;
}

Error OfAnotherAccount(const fs::path& path) {
  return {Code::kDenied, fmt::format("{} belongs to another account: work in a folder of your own",
                                     Quoted(path.native()))};
}

}  // namespace

bool IsNamedAsOwnFolder(const fs::path& path) {
  return path.filename().native().starts_with(kOwnFolder);
}

fs::path OwnFolderIn(const fs::path& parent) {
  fs::path first = parent / kOwnFolder;
  fs::path numbered = fmt::format("{}-{}", first.native(), ::geteuid());
  std::error_code error;
  if (fs::exists(numbered, error) && CheckOwn(numbered)) return numbered;
  const bool is_free = !fs::exists(fs::symlink_status(first, error)) ||
                       (CheckOwn(first) && (::access(first.c_str(), W_OK) == 0 || errno != EACCES));
  return is_free ? first : numbered;
}

Status MakeOwnFolder(const fs::path& folder) {
  struct stat found {};
  if ((::mkdir(folder.c_str(), ACCESSPERMS & ~kOthersWrite) != 0 && errno != EEXIST) ||
      ::stat(folder.c_str(), &found) != 0) {
    return Fail(wire::FileError("create", folder, errno));
  }
  return CheckOwn(folder).map([&] {
    // Release 0.6.0 went by the umask.
    const mode_t too_many = found.st_mode & kOthersWrite & ~WhoMayReplaceIn(folder.parent_path());
    if (too_many != 0) ::chmod(folder.c_str(), found.st_mode & ALLPERMS & ~too_many);
  });
}

Status CheckOwn(const fs::path& path) {
  const std::optional<uid_t> stranger = StrangerAt(path, ::geteuid());
  return stranger ? CheckOwn(path, *stranger) : Status();
}

Status CheckOwn(const fs::path& path, uid_t owner) {
  if (owner == ::geteuid() || owner == 0 || NewFilesBelongTo(owner, path.parent_path())) return {};
  return Fail(OfAnotherAccount(path));
}

Status CheckGoesWith(const fs::path& folder, const fs::path& stub) {
  struct stat found {};
  if (::stat(stub.c_str(), &found) == 0 && !StrangerAt(folder, found.st_uid)) return {};
  if (WhoMayReplaceIn(stub.parent_path()) != 0 && folder.parent_path() == stub.parent_path())
    return {};
  return Fail(OfAnotherAccount(folder));
}

}  // namespace sluice::netcdf
