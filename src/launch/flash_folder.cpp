#include "launch/flash_folder.h"

#include <sys/stat.h>

#include <mutex>

#include "base/text.h"
#include "launch/data_folder.h"
#include "launch/turn.h"
#include "node/daemon.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

class FlashFolder final : public io::Directory {
 public:
  using Real = std::shared_ptr<Directory>;

  FlashFolder(fs::path path, RenameFlash rename)
      : path_(std::move(path)), rename_(std::move(rename)) {}

  Result<std::vector<File>> List() override {
    return Open().and_then([](const Real& real) { return real->List(); });
  }
  Status Write(const std::string& name, ByteView contents) override {
    const auto write = [&](const Real& real) { return real->Write(name, contents); };
    Status written = Open().and_then(write);
    KeepTurn();
    if (written || written.error().code != Code::kDenied) return written;
    return Rename().and_then([&] { return Open(); }).and_then(write);
  }
  Status Append(const std::string& name, ByteView more) override {
    return Open().and_then([&](const Real& real) { return real->Append(name, more); });
  }
  Status Sync(const std::string& name) override {
    return Open().and_then([&](const Real& real) { return real->Sync(name); });
  }
  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override {
    return Open().and_then([&](const Real& real) { return real->Read(name, offset, into); });
  }
  Status Remove(const std::string& name) override {
    return Open().and_then([&](const Real& real) { return real->Remove(name); });
  }
  Result<std::uint64_t> FreeBytes() override {
    return Open().and_then([](const Real& real) { return real->FreeBytes(); });
  }

  Result<Real> Open() {
    const std::scoped_lock lock(mutex_);
    if (real_) return real_;
    if (!DataFolder{path_}.Exists()) {
      return Fail(Code::kSystem,
                  "{} is missing, and steps may need it: mount its device, or restart this node "
                  "with the --flash-dir that it was moved to, or with --discard",
                  Quoted(path_.native()));
    }
    auto turn = TakeTurn(path_, 10s);
    if (!turn) return Fail(turn.error());
    return node::Daemon::OpenFlash(path_).map([&](std::unique_ptr<Directory> opened) {
      turn_ = std::move(*turn);
      return real_ = std::move(opened);
    });
  }

 private:
  // A write creates a deleted folder again, and the turn was the old one's.
  void KeepTurn() {
    const std::scoped_lock lock(mutex_);
    struct stat info {};
    if (::fstat(turn_.get(), &info) != 0 || info.st_nlink > 0 || !DataFolder{path_}.Exists())
      return;
    if (auto turn = TakeTurn(path_, 1s); turn && *turn) turn_ = std::move(*turn);
  }

  Status Rename() {
    const std::scoped_lock lock(mutex_);
    return rename_().map([&](fs::path path) {
      path_ = std::move(path);
      real_.reset();
    });
  }

  std::mutex mutex_;
  fs::path path_;
  RenameFlash rename_;
  io::Descriptor turn_;  // Shows `sluice clean` that the folder is in use.
  Real real_;
};

}  // namespace

Result<std::unique_ptr<io::Directory>> OpenFlashFolder(fs::path path, bool awaited,
                                                       RenameFlash rename) {
  auto folder = std::make_unique<FlashFolder>(std::move(path), std::move(rename));
  if (awaited) return folder;
  if (const auto opened = folder->Open(); !opened) return Fail(opened.error());
  return folder;
}

}  // namespace sluice::launch
