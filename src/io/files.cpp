#include "io/files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <atomic>
#include <limits>
#include <thread>

#include "io/descriptor.h"
#include "io/huge_pages.h"
#include "io/ownership.h"

namespace sluice::io {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOwnerFile = 0600;
constexpr mode_t kOwnerFolder = 0700;

tl::unexpected<Error> Cannot(std::string_view verb, const fs::path& path, int error = errno) {
  return Fail(Code::kSystem, "cannot {} {}: {}", verb, path.string(), ErrnoText(error));
}

Descriptor OpenFile(const fs::path& path, int flags, int folder = AT_FDCWD) {
  return Descriptor(
      Uninterrupted([&] { return openat(folder, path.c_str(), flags | O_CLOEXEC, kOwnerFile); }));
}

bool WriteAll(const Descriptor& file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written =
        Uninterrupted([&] { return write(file.get(), bytes.data(), bytes.size()); });
    if (written < 0) return false;
    bytes = bytes.subspan(static_cast<std::size_t>(written));
  }
  return true;
}

bool WriteForGood(Descriptor file, ByteView bytes) {
  return file && WriteAll(file, bytes) && fdatasync(file.get()) == 0 && file.Close();
}

// In a shared place, anyone may take the name of a folder that was deleted. Fails with EPERM if the
// folder, or a link that leads to it, is another user's.
Descriptor OpenOwnFolder(const fs::path& path) {
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct stat info {};
  if (!folder || fstat(folder.get(), &info) < 0) return {};
  if (info.st_uid == geteuid() && !IsForeign(path)) return folder;
  errno = EPERM;
  return {};
}

bool IsSameFile(const struct stat& found, const Descriptor& open) {
  struct stat held {};
  return fstat(open.get(), &held) == 0 && held.st_dev == found.st_dev &&
         held.st_ino == found.st_ino;
}

fs::path WithoutLastSlash(const fs::path& path) {
  return path.has_filename() ? path : path.parent_path();
}

// Creates the folder, and its parents if need be. Its name and its entries are synced, since an
// earlier process may have died before it synced a file that this one will rely on.
Result<Descriptor> OpenFolder(const fs::path& path) {
  std::error_code error;
  const fs::path named = WithoutLastSlash(fs::absolute(path, error));
  if (!error) fs::create_directories(named.parent_path(), error);
  if (error) return Cannot("create", path, error.value());
  if (mkdir(path.c_str(), kOwnerFolder) < 0 && errno != EEXIST) return Cannot("create", path);

  Descriptor folder = OpenOwnFolder(named);
  if (!folder && IsForeign(named)) {
    return Fail(Code::kDenied, "{} belongs to another user", path.string());
  }
  if (!folder) return Cannot("open", path);
  if (fsync(folder.get()) < 0) return Cannot("sync", path);
  // A parent that this user cannot open, or that cannot be synced, is not one that a node created.
  for (fs::path parent = named; parent.has_relative_path();) {
    parent = parent.parent_path();
    const Descriptor above(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (above) fsync(above.get());
  }
  return folder;
}

class RealDirectory final : public Directory {
 public:
  RealDirectory(fs::path path, Descriptor folder, Caching caching)
      : path_(std::move(path)), folder_(std::move(folder)), caching_(caching) {}

  Result<std::vector<File>> List() override { return List(Kind::kWhole); }

  Status Write(const std::string& name, ByteView contents) override {
    if (Status present = RecreateIfDeleted(); !present) return present;
    const fs::path target = path_ / name;
    const std::string draft = fmt::format("{}{}", kDraftPrefix, drafts_++);
    const Descriptor folder = Reach();
    if (WriteForGood(Open(folder, draft, O_WRONLY | O_CREAT | O_EXCL), contents) &&
        renameat(folder.get(), draft.c_str(), folder.get(), name.c_str()) == 0 &&
        fsync(folder.get()) == 0) {
      return {};
    }
    const int error = errno;
    unlinkat(folder.get(), draft.c_str(), 0);
    Error failure = Cannot("write", target, error).value();
    if (error == ENOSPC || error == EDQUOT) failure.code = Code::kBackpressure;
    return Fail(std::move(failure));
  }

  Status Append(const std::string& name, ByteView more) override {
    Check(caching_ == Caching::kBuffered, "a direct directory is never appended to");
    const fs::path target = path_ / name;
    const Descriptor file = Open(folder_, name, O_WRONLY | O_APPEND);
    if (!file || !WriteAll(file, more)) return Cannot("append to", target);
    return {};
  }

  Status Sync(const std::string& name) override {
    const fs::path target = path_ / name;
    const Descriptor file = Open(Reach(), name, O_WRONLY);
    if (!file || fdatasync(file.get()) < 0) return Cannot("sync", target);
    return {};
  }

  Status AppendAndSync(const std::string& name, ByteView more) override {
    Check(caching_ == Caching::kBuffered, "a direct directory is never appended to");
    if (WriteForGood(Open(folder_, name, O_WRONLY | O_APPEND), more)) return {};
    return Cannot("append to", path_ / name);
  }

  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override {
    const fs::path source = path_ / name;
    const Descriptor file = Open(Reach(), name, O_RDONLY);
    if (!file) {
      const int error = errno;
      if (error != ENOENT || !ProvablyGone(name)) return Cannot("open", source, error);
      return Fail(Code::kDataLost, "cannot open {}: it was deleted", source.string());
    }
    // The kernel's copy would hide damage on the device until the next boot.
    if (caching_ == Caching::kBuffered) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    while (!into.empty()) {
      const ssize_t length = Uninterrupted(
          [&] { return pread(file.get(), into.data(), into.size(), static_cast<off_t>(offset)); });
      if (length < 0) return Cannot("read", source);
      if (length == 0) {
        return Fail(Code::kDataLost, "cannot read {}: it ends before byte {}", source.string(),
                    offset + into.size());
      }
      offset += static_cast<std::uint64_t>(length);
      into = into.subspan(static_cast<std::size_t>(length));
    }
    return {};
  }

  Status Remove(const std::string& name) override {
    const Descriptor reached = Reach();
    const int folder = reached ? reached.get() : folder_.get();
    if (unlinkat(folder, name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return Cannot("remove", path_ / name);
  }

  Result<std::uint64_t> FreeBytes() override {
    struct statvfs info {};
    const Descriptor reached = Reach();
    const int folder = reached ? reached.get() : folder_.get();
    if (fstatvfs(folder, &info) < 0) return Cannot("measure", path_);
    // A file system with no limit, such as ramfs, reports no blocks.
    if (info.f_blocks == 0) return std::numeric_limits<std::uint64_t>::max();
    return std::uint64_t{info.f_bavail} * info.f_frsize;
  }

  // Those that an earlier process died writing.
  Status RemoveDrafts() {
    if (access(path_.c_str(), W_OK) < 0 && errno == EROFS) return {};  // It can still be read.
    const auto files = List(Kind::kDraft);
    if (!files) return Fail(files.error());
    for (const File& file : *files) {
      if (Status removed = Remove(file.name); !removed) return removed;
    }
    return {};
  }

 private:
  enum class Kind : bool { kWhole, kDraft };

  // A path also leads nowhere while its folder is moved or unmounted. The descriptor follows it.
  [[nodiscard]] bool ProvablyGone(const std::string& name) const {
    struct stat info {};
    return fstatat(folder_.get(), name.c_str(), &info, 0) < 0 && errno == ENOENT;
  }

  // The descriptor keeps its number, since other threads may be using it.
  Status RecreateIfDeleted() {
    if (!WasDeleted(folder_)) return {};
    // The folder around the ledger's files is the node's own too. That around flash may be
    // anyone's.
    if (caching_ == Caching::kBuffered && IsForeign(path_.parent_path())) {
      return Cannot("create", path_, EPERM);
    }
    const Result<Descriptor> folder = OpenFolder(path_);
    if (!folder) return Fail(folder.error());
    if (dup3(folder->get(), folder_.get(), O_CLOEXEC) < 0) return Cannot("open", path_);
    return {};
  }

  [[nodiscard]] Result<std::vector<File>> List(Kind kind) const {
    if (!OpenByPath()) return Cannot("list", path_);
    std::vector<File> files;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      if (entry->path().filename().native().starts_with(kDraftPrefix) != (kind == Kind::kDraft))
        continue;
      // A file that is left out counts as proven gone.
      struct stat info {};
      if (stat(entry->path().c_str(), &info) < 0 && errno != ENOENT)
        return Cannot("read", entry->path());
      if (S_ISREG(info.st_mode))
        files.push_back({entry->path().filename(), static_cast<std::uint64_t>(info.st_size)});
    }
    if (error) return Cannot("list", path_, error.value());
    return files;
  }

  // Another folder that has come to have the path is never taken for this one, unless this one was
  // deleted.
  [[nodiscard]] Descriptor OpenByPath() const {
    Descriptor folder = OpenOwnFolder(path_);
    struct stat info {};
    if (!folder || fstat(folder.get(), &info) < 0) return {};
    if (IsSameFile(info, folder_) || WasDeleted(folder_)) return folder;
    errno = ESTALE;
    return {};
  }

  [[nodiscard]] Descriptor Reach() const {
    if (caching_ == Caching::kDirect) return OpenByPath();
    return Descriptor(fcntl(folder_.get(), F_DUPFD_CLOEXEC, 0));
  }

  [[nodiscard]] Descriptor Open(const Descriptor& folder, const std::string& name,
                                int flags) const {
    if (!folder) return {};
    Descriptor file = OpenFile(name, flags | O_NOFOLLOW, folder.get());
    // A memory file system refuses this, and has no second copy to avoid.
    if (file && caching_ == Caching::kDirect) fcntl(file.get(), F_SETFL, O_DIRECT);
    return file;
  }

  fs::path path_;
  Descriptor folder_;
  Caching caching_;
  std::atomic<std::uint64_t> drafts_ = 0;
};

// Sits on a boundary of huge pages, or none of its pages could be one.
class RealMapping final : public MappedFile {
 public:
  RealMapping(Descriptor file, Descriptor locked, std::size_t bytes)
      : file_(std::move(file)),
        locked_(std::move(locked)),
        size_(bytes),
        range_(
            mmap(nullptr, bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {}
  ~RealMapping() override {
    if (range_ != MAP_FAILED) munmap(range_, size_ + kHugePageBytes);
  }

  [[nodiscard]] ByteSpan bytes() const override {
    const auto address = reinterpret_cast<std::uintptr_t>(range_);
    return {static_cast<std::byte*>(range_) + (RoundUp(address, kHugePageBytes) - address), size_};
  }
  [[nodiscard]] int descriptor() const override { return file_.get(); }

  // These return an errno value, or 0.
  [[nodiscard]] int Map(int flags) const { return Map(flags, size_); }
  [[nodiscard]] int Map(int flags, std::size_t first_bytes) const {
    if (range_ == MAP_FAILED) return ENOMEM;
    const void* mapped = mmap(bytes().data(), first_bytes, PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_FIXED | flags, descriptor(), 0);
    return mapped == MAP_FAILED ? errno : 0;
  }

  void GiveUp(ByteSpan part) override {
    const auto page = static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
    const std::uint64_t first = RoundUp(part.data() - bytes().data(), page);
    const std::uint64_t end = (part.data() + part.size() - bytes().data()) / page * page;
    if (first < end) madvise(bytes().data() + first, end - first, MADV_REMOVE);
  }

  bool TakeBack(ByteSpan part) override {
    if (Allocate(part) != 0) return false;
    if (part.size() >= kHugePageBytes) PageIn(part);
    return true;
  }

  void LeaveFree(std::uint64_t bytes) override { left_free_ = bytes; }

  [[nodiscard]] bool CanSpare(std::uint64_t bytes) const override {
    struct statvfs info {};
    const bool has_limit = fstatvfs(descriptor(), &info) == 0 && info.f_blocks > 0;
    return !has_limit || info.f_bavail * info.f_frsize >= left_free_ + bytes;
  }

  [[nodiscard]] std::vector<ByteSpan> Holes() const override {
    std::vector<ByteSpan> holes;
    const auto size = static_cast<off_t>(size_);
    for (off_t end = 0; end < size;) {
      const off_t first = lseek(descriptor(), end, SEEK_HOLE);
      if (first < 0 || first >= size) break;
      end = lseek(descriptor(), first, SEEK_DATA);
      if (end <= first) end = size;
      holes.push_back(bytes().subspan(first, end - first));
    }
    return holes;
  }

  // Whoever uses it writes to its start first, and only once it is allocated.
  [[nodiscard]] bool WasUsed() const {
    std::uint64_t start = 0;
    return pread(descriptor(), &start, sizeof start, 0) > 0 && start != 0;
  }

  // Paging a hole in would fill it.
  [[nodiscard]] int MapAroundHoles() const {
    const std::vector<ByteSpan> holes = Holes();
    if (const int error = Map(holes.empty() ? MAP_POPULATE : 0); error != 0 || holes.empty()) {
      return error;
    }
    std::byte* first = bytes().data();
    for (const ByteSpan hole : holes) {
      PageIn({first, hole.data()});
      first = hole.data() + hole.size();
    }
    PageIn({first, bytes().data() + size_});
    return 0;
  }

  // The size is set first and at once, so a process that dies here leaves a file that can be
  // reopened.
  [[nodiscard]] int Create(std::uint64_t allocated_bytes) const {
    if (ftruncate(descriptor(), static_cast<off_t>(size_)) < 0) return errno;
    if (const int error = Map(0); error != 0) return error;
    const ByteSpan start = bytes().first(std::min(size_, allocated_bytes));
    if (const int error = Allocate(start); error != 0) return error;
    return Map(MAP_POPULATE, start.size());
  }

 private:
  [[nodiscard]] int Allocate(ByteSpan part) const {
    const std::uint64_t offset = part.data() - bytes().data();
    AskForHugePages(RoundUp(offset, kHugePageBytes),
                    (offset + part.size()) / kHugePageBytes * kHugePageBytes);
    int error = EINTR;
    while (error == EINTR)
      error = posix_fallocate(descriptor(), static_cast<off_t>(offset), std::ssize(part));
    return error;
  }

  // Huge pages are quicker to allocate, to copy into, to lend and to unmap.
  void AskForHugePages(std::uint64_t first, std::uint64_t end) const {
    for (std::uint64_t at = first; at < end; at += kHugePageBytes) {
      posix_fallocate(descriptor(), static_cast<off_t>(at), 1);
    }
    if (first < end) MakeHuge(bytes().subspan(first, end - first));
  }

  std::uint64_t left_free_ = 0;
  Descriptor file_;
  Descriptor locked_;
  std::size_t size_;
  void* range_;
};

}  // namespace

bool LeadsTo(const fs::path& path, const Descriptor& open) {
  struct stat info {};
  return stat(path.c_str(), &info) == 0 && IsSameFile(info, open);
}

bool WasDeleted(const Descriptor& open) {
  struct stat info {};
  return fstat(open.get(), &info) == 0 && info.st_nlink == 0;
}

bool IsInMemory(const fs::path& path) {
  struct statfs system {};
  struct stat info {};
  if (statfs(path.c_str(), &system) < 0 || stat(path.c_str(), &info) < 0) return false;
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) return true;
  std::error_code no_device;
  const std::string device =
      fs::read_symlink(fmt::format("/sys/dev/block/{}:{}", major(info.st_dev), minor(info.st_dev)),
                       no_device)
          .filename();
  return device.starts_with("ram") || device.starts_with("zram");
}

bool MayNotOutlastReboot(const fs::path& path) {
  struct statfs system {};
  return IsInMemory(path) ||
         (statfs(path.c_str(), &system) == 0 && system.f_type == OVERLAYFS_SUPER_MAGIC);
}

Status MoveDeletedFile(Descriptor& file, const fs::path& path,
                       const std::function<void()>& on_full) {
  Descriptor created = OpenFile(path, O_RDWR | O_CREAT | O_EXCL);
  if (!created || ftruncate(created.get(), lseek(file.get(), 0, SEEK_END)) < 0)
    return Cannot("create", path);
  const Descriptor old = std::exchange(file, std::move(created));
  Bytes piece;
  for (off_t at = lseek(old.get(), 0, SEEK_DATA); at >= 0; at = lseek(old.get(), at, SEEK_DATA)) {
    const off_t end = lseek(old.get(), at, SEEK_HOLE);
    if (end < 0) return Cannot("write", path);
    for (; at < end; at += std::ssize(piece)) {
      piece.resize(std::min<std::size_t>(end - at, kHugePageBytes - at % kHugePageBytes));
      if (pread(old.get(), piece.data(), piece.size(), at) != std::ssize(piece))
        return Cannot("write", path);
      fallocate(old.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, std::ssize(piece));
      // Another program may take the room that has just come free.
      while (lseek(file.get(), at, SEEK_SET) < 0 || !WriteAll(file, piece)) {
        if (errno != ENOSPC) return Cannot("write", path);
        on_full();
        std::this_thread::sleep_for(10ms);
      }
    }
  }
  return {};
}

Result<std::unique_ptr<Directory>> OpenDirectory(const fs::path& path, Caching caching) {
  Result<Descriptor> folder = OpenFolder(path);
  if (!folder) return Fail(folder.error());
  auto directory = std::make_unique<RealDirectory>(WithoutLastSlash(fs::absolute(path)),
                                                   std::move(*folder), caching);
  if (const Status clean = directory->RemoveDrafts(); !clean) return Fail(clean.error());
  return directory;
}

Result<std::unique_ptr<MappedFile>> MappedFile::Open(const fs::path& path, std::uint64_t bytes,
                                                     std::uint64_t allocated_bytes) {
  if (IsForeign(path)) return Cannot("open", path, EPERM);
  Descriptor file = OpenFile(path, O_RDWR | O_CREAT);
  if (!file) return Cannot("open", path);
  // The lock has a descriptor of its own. A mapping would hold on to it, and the kernel may keep a
  // killed process's mappings after the process is gone.
  Descriptor locked = OpenFile(path, O_RDWR);
  if (!locked) return Cannot("open", path);
  // A process that has just been sent SIGKILL may still be freeing its memory.
  const Instant deadline = std::chrono::steady_clock::now() + 3s;
  while (flock(locked.get(), LOCK_EX | LOCK_NB) < 0) {
    if (errno != EWOULDBLOCK) return Cannot("lock", path);
    if (std::chrono::steady_clock::now() > deadline) {
      return Fail(Code::kSystem, "{} is in use by another process", path.string());
    }
    std::this_thread::sleep_for(10ms);
  }
  const off_t found = lseek(file.get(), 0, SEEK_END);
  if (found != 0 && std::cmp_not_equal(found, bytes)) {
    return Fail(Code::kInvalidArgument, "{} has {} bytes, but {} were asked for", path.string(),
                found, bytes);
  }
  auto mapping = std::make_unique<RealMapping>(std::move(file), std::move(locked), bytes);
  const bool used = mapping->WasUsed();
  if (const int error = used ? 0 : mapping->Create(RoundUp(allocated_bytes, kHugePageBytes));
      error != 0) {
    if (found == 0) unlink(path.c_str());
    return Cannot(fmt::format("allocate {} bytes for", bytes), path, error);
  }
  if (!used) return mapping;
  const int error = bytes <= allocated_bytes ? mapping->MapAroundHoles() : mapping->Map(0);
  if (error != 0) return Cannot("map", path, error);
  return mapping;
}

}  // namespace sluice::io
