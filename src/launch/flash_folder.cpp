#include "launch/flash_folder.h"

#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <thread>
#include <tuple>

#include "base/text.h"
#include "core/admission/waits.h"
#include "io/threads.h"
#include "launch/data_folder.h"
#include "launch/safeguard.h"
#include "launch/turn.h"
#include "node/daemon.h"
#include "node/holdings.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

using StepNames = std::set<std::tuple<std::string, Step, std::uint32_t>>;

bool FlashIsAwaited(const ClusterStatus& status) {
  const auto awaits = [](const BufferStatus& step) {
    return core::WaitsForMemory(step) || (step.moving_bytes > 0 && !node::IsOnlyKept(step));
  };
  return std::ranges::any_of(status.buffers, awaits) ||
         std::ranges::count(status.nodes, NodeState::kDraining, &NodeStatus::state) > 0;
}

// The steps that have puts, or if `among` is given, those of it that are left. Any may be on flash:
// after a restart, the ledger knows that only of the evicted ones. One that is only kept for
// observers may never be freed, so it goes on counting only while parity does not cover it, and
// nothing waits for flash.
StepNames StepsAtStake(const ClusterStatus& status, const std::optional<StepNames>& among) {
  const bool awaited = FlashIsAwaited(status);
  StepNames steps;
  for (const BufferStatus& step : status.buffers) {
    if (among && node::IsOnlyKept(step) && (awaited || !step.stranded)) continue;
    StepNames::value_type name{step.stream, step.step, step.attempt};
    if (among ? among->contains(name) : HasPuts(step)) steps.insert(std::move(name));
  }
  return steps;
}

class FlashFolder final : public io::Directory {
 public:
  using Real = std::shared_ptr<Directory>;

  FlashFolder(fs::path path, std::optional<AwaitedFlash> awaited, RenameFlash rename)
      : path_(std::move(path)), awaited_(std::move(awaited)), rename_(std::move(rename)) {}
  ~FlashFolder() override { settled_ = true; }

  Result<std::vector<File>> List() override {
    if (Status watched = StartWatching(); !watched) return Fail(watched.error());
    return Open().and_then([](const Real& real) { return real->List(); });
  }
  Status Write(const std::string& name, ByteView contents) override {
    const auto write = [&](const Real& real) { return real->Write(name, contents); };
    Status written = Open().and_then(write);
    KeepTurn();
    if (written || (written.error().code != Code::kDenied && !IsEmptyAndCovered())) return written;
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
      std::error_code gone;
      opened_at_ = fs::canonical(path_, gone);
      settled_ = true;
      return real_ = std::move(opened);
    });
  }

 private:
  // Not before the store's first call, since until then the node writes its record with no lock.
  Status StartWatching() {
    const std::scoped_lock lock(mutex_);
    if (!awaited_) return {};
    return io::Thread::Start([this, awaited = *awaited_] { Watch(awaited); })
        .map([&](io::Thread thread) {
          watcher_ = std::move(thread);
          awaited_.reset();
        });
  }

  void Watch(const AwaitedFlash& awaited) {
    const auto settled = [this] { return settled_.load(); };
    const Instant began = std::chrono::steady_clock::now();
    while (awaited.at_join.wait_for(100ms) != std::future_status::ready) {
      if (settled()) return;
    }
    StepNames needing = StepsAtStake(awaited.at_join.get(), std::nullopt);
    while (!settled()) {
      const auto status =
          AskCluster(awaited.cluster_file, awaited.cluster_id, kAskPatiently, settled);
      if (status && status->has_quorum) {
        needing = StepsAtStake(*status, needing);
        if (needing.empty() && Replace()) return;
      }
      const Instant now = std::chrono::steady_clock::now();
      const Instant next = now + std::clamp<Duration>((now - began) / 10, 500ms, 30s);
      while (!settled() && std::chrono::steady_clock::now() < next) {
        std::this_thread::sleep_for(100ms);
      }
    }
  }

  Status Replace() {
    const std::scoped_lock lock(mutex_);
    if (settled_ || DataFolder{path_}.Exists()) return {};
    return rename_(true).map([&](fs::path path) { path_ = std::move(path); });
  }

  // A write creates a deleted folder again, and the turn was the old one's.
  void KeepTurn() {
    const std::scoped_lock lock(mutex_);
    struct stat info {};
    if (::fstat(turn_.get(), &info) != 0 || info.st_nlink > 0 || !DataFolder{path_}.Exists())
      return;
    if (auto turn = TakeTurn(path_, 1s); turn && *turn) turn_ = std::move(*turn);
  }

  // By a device that was mounted after the start. An open folder that was moved or unmounted would
  // have another path by now.
  bool IsEmptyAndCovered() {
    const std::scoped_lock lock(mutex_);
    const fs::path opened = fmt::format("/proc/self/fd/{}", turn_.get());
    std::error_code unknown;
    return real_ && !DataFolder{path_}.Exists() &&
           fs::read_symlink(opened, unknown) == opened_at_ && fs::is_empty(opened, unknown);
  }

  Status Rename() {
    const std::scoped_lock lock(mutex_);
    return rename_(false).map([&](fs::path path) {
      path_ = std::move(path);
      real_.reset();
    });
  }

  std::mutex mutex_;
  fs::path path_;
  fs::path opened_at_;  // With links resolved.
  std::optional<AwaitedFlash> awaited_;
  RenameFlash rename_;
  io::Descriptor turn_;  // Shows `sluice clean` that the folder is in use.
  Real real_;
  std::atomic<bool> settled_ = false;  // It has been opened, or the node is ending.
  io::Thread watcher_;
};

}  // namespace

Result<std::unique_ptr<io::Directory>> OpenFlashFolder(fs::path path,
                                                       const std::optional<AwaitedFlash>& awaited,
                                                       RenameFlash rename) {
  auto folder = std::make_unique<FlashFolder>(std::move(path), awaited, std::move(rename));
  if (awaited) return folder;
  if (const auto opened = folder->Open(); !opened) return Fail(opened.error());
  return folder;
}

}  // namespace sluice::launch
