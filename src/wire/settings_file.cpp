#include "wire/settings_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <system_error>
#include <vector>

#include "io/descriptor.h"

namespace sluice::wire {
namespace {

using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

constexpr std::string_view kDraftSuffix = ".draft-XXXXXX";

bool IsBelieved(const std::filesystem::path& path, std::FILE* file, Trust trust) {
  if (trust == Trust::kAnyone) return true;
  const auto is_own = [](const struct stat& info) {
    return info.st_uid == ::geteuid() || info.st_uid == 0;
  };
  struct stat opened {};
  struct stat name {};
  if (::fstat(::fileno(file), &opened) != 0) return false;
  // A name that has gone since it was opened was no more than the file.
  if (is_own(opened) && (::lstat(path.c_str(), &name) != 0 || is_own(name))) return true;
  struct stat folder {};
  return trust == Trust::kUnlessPlanted &&
         ::stat((path.parent_path() / ".").c_str(), &folder) == 0 &&
         (folder.st_mode & S_IWOTH) == 0;
}

// NFS remembers for up to a minute that a name was missing, unless its folder is opened.
File OpenAfresh(const std::filesystem::path& path) {
  File file(std::fopen(path.c_str(), "re"), &std::fclose);
  if (file || errno != ENOENT) return file;
  std::filesystem::path folder = path.parent_path();
  std::error_code absent;
  while (folder.has_relative_path() && !exists(folder, absent)) folder = folder.parent_path();
  const std::filesystem::directory_iterator opened(folder / ".", absent);
  return {std::fopen(path.c_str(), "re"), &std::fclose};
}

bool CopyRights(const std::filesystem::path& from, int draft) {
  struct stat before {};
  if (::stat(from.c_str(), &before) != 0) return false;
  // Only root may keep the owner, and only a member the group.
  std::ignore = ::fchown(draft, ::geteuid() == 0 ? before.st_uid : -1, before.st_gid);
  // With an access list, the group's bits are its mask, which must not pass to the group.
  const mode_t kept = CopyAccessList(from, draft) ? ALLPERMS : ALLPERMS & ~S_IRWXG;
  return ::fchmod(draft, before.st_mode & kept) == 0;
}

}  // namespace

bool CopyAccessList(const std::filesystem::path& from, int draft) {
  const char* const name = "system.posix_acl_access";
  std::vector<char> list(XATTR_SIZE_MAX);
  const ssize_t size = ::getxattr(from.c_str(), name, list.data(), list.size());
  if (size >= 0) return ::fsetxattr(draft, name, list.data(), size, 0) == 0;
  return ::fremovexattr(draft, name) == 0 || errno == ENODATA || errno == ENOTSUP;
}

Error FileError(std::string_view verb, const std::filesystem::path& path, int cause) {
  return {Code::kSystem, fmt::format("cannot {} {}: {}", verb, Quoted(path.native()),
                                     std::generic_category().message(cause))};
}

Result<std::string> ReadText(const std::filesystem::path& path, Trust trust,
                             std::uint64_t most_bytes) {
  const File file = OpenAfresh(path);
  if (!file && (errno == ENOENT || errno == ESTALE)) {
    return Fail(Code::kUnavailable, "{} does not exist", Quoted(path.native()));
  }
  if (!file) return Fail(FileError("open", path, errno));
  if (!IsBelieved(path, file.get(), trust)) {
    return Fail(Code::kDenied, "{} belongs to another user: choose a folder of your own",
                Quoted(path.native()));
  }
  std::string text;
  std::array<char, 4096> chunk{};
  while (std::feof(file.get()) == 0) {
    text.append(chunk.data(), std::fread(chunk.data(), 1, chunk.size(), file.get()));
    if (std::ferror(file.get()) != 0) return Fail(FileError("read", path, errno));
    if (text.size() > most_bytes) {
      return Fail(Code::kTooLarge, "{} is longer than the limit of {}", Quoted(path.native()),
                  FormatSize(most_bytes));
    }
  }
  if (text.find('\0') != std::string::npos) {
    return Fail(Code::kInvalidArgument, "{} is not UTF-8 text: save it as that",
                Quoted(path.native()));
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Status WriteText(const std::filesystem::path& path, std::string_view text, Rights rights) {
  std::string draft = path.native() + std::string(kDraftSuffix);
  const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);
  const File file(descriptor < 0 ? nullptr : ::fdopen(descriptor, "w"), &std::fclose);
  if (!file) return Fail(FileError("create", path, errno));
  const bool written = std::fwrite(text.data(), 1, text.size(), file.get()) == text.size() &&
                       std::fflush(file.get()) == 0 &&
                       (rights == Rights::kOwnerOnly || CopyRights(path, descriptor)) &&
                       ::fsync(::fileno(file.get())) == 0 &&
                       std::rename(draft.c_str(), path.c_str()) == 0;
  if (written) {
    SyncNameOf(path);
    return {};
  }
  const Error error = FileError("write", path, errno);
  ::unlink(draft.c_str());
  return Fail(error);
}

void SyncNameOf(const std::filesystem::path& path) {
  const io::Descriptor folder(::open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  if (folder) ::fsync(folder.get());
}

void RemoveText(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  const std::string draft = path.filename().native() + std::string(kDraftSuffix);
  const std::string_view stem = std::string_view(draft).substr(0, draft.rfind('-') + 1);
  std::error_code error;
  for (fs::directory_iterator entry(path.parent_path() / ".", error); entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.size() == draft.size() && name.starts_with(stem)) ::unlink(entry->path().c_str());
  }
  ::unlink(path.c_str());
}

Status WriteJson(const std::filesystem::path& path, const nlohmann::json& document, Rights rights) {
  try {
    return WriteText(path, document.dump(2) + "\n", rights);
  } catch (const nlohmann::json::type_error&) {
    return Fail(Code::kInvalidArgument, "cannot write {}: a name or path in it is not UTF-8",
                Quoted(path.native()));
  }
}

}  // namespace sluice::wire
