#include "archive/series/tenure.h"

#include <unistd.h>

#include <csignal>

#include "archive/files.h"
#include "archive/series/catalog.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "launch/data_folder.h"
#include "launch/machine.h"
#include "launch/readiness.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr Timeout kLease = 20s;
constexpr Timeout kBeat = kLease / 10;

// Processes that have the same one can see each other by their ids.
std::uint64_t NameOfProcessTable() {
  std::error_code unknown;
  const fs::path table = fs::read_symlink("/proc/self/ns/pid", unknown);
  const Result<std::string> boot = wire::ReadText("/proc/sys/kernel/random/boot_id");
  if (unknown || !boot) return launch::RandomId();
  return HashOf(ChecksumOfText(table.native()), ChecksumOfText(*boot),
                ChecksumOfText(launch::HostName()));
}

std::string NameOfFolder(const fs::path& folder) {
  std::error_code unknown;
  const fs::path canonical = fs::canonical(folder, unknown);
  const std::string path = unknown ? folder : canonical;
  return path.substr(path.size() - std::min(path.size(), core::GroupClaim::kMaxPathBytes));
}

// Two mounts of one file system need not show the same device.
bool AreOneFolder(const fs::path& own, const fs::path& other) {
  const std::string probe = fmt::format("probe-{:016x}", launch::RandomId());
  const bool is_shared =
      !Save(OwnFolder(own) / probe, {}) || LastTouched(OwnFolder(other) / probe) != 0;
  std::ignore = Remove(OwnFolder(own) / probe);
  return is_shared;
}

}  // namespace

Tenure::Tenure(const fs::path& folder, std::uint64_t folder_id, std::string stream,
               std::string group, const Options& options, const Connected& connected)
    : stream_(std::move(stream)),
      group_(std::move(group)),
      options_(options),
      connected_(connected),
      claim_{.folder = folder_id,
             .path = NameOfFolder(folder),
             .binds = true,
             .process = launch::RandomId(),
             .process_table = NameOfProcessTable(),
             .pid = static_cast<std::uint32_t>(::getpid())} {}

// A folder may have been moved, or deleted and begun again.
bool Tenure::IsOfOtherFolder(const core::GroupClaim& other) const {
  return other.beat != 0 && other.folder != claim_.folder && other.path != claim_.path;
}

// A copy has its original's id.
bool Tenure::WasElsewhere(const StreamView& view) const {
  const core::GroupClaim other = view.ClaimOn(group_);
  if (other.folder != claim_.folder || other.path == claim_.path) return IsOfOtherFolder(other);
  return Catalog::Read(other.path).value_or(Catalog{}).id == claim_.folder &&
         !AreOneFolder(claim_.path, other.path);
}

bool Tenure::HasEnded(const core::GroupClaim& other) const {
  return other.pid == 0 || (other.process_table == claim_.process_table &&
                            ::kill(static_cast<pid_t>(other.pid), 0) != 0 && errno == ESRCH);
}

// The group's own claim, or if that has ended, another group's on this very folder.
wire::ClaimImage Tenure::RivalIn(const StreamView& view) const {
  const core::GroupClaim own = view.ClaimOn(group_);
  if (!HasEnded(own)) return {group_, own};
  for (const wire::ClaimImage& other : view.image.claims) {
    const bool is_here = other.claim.folder == claim_.folder && other.claim.path == claim_.path;
    if (is_here && !HasEnded(other.claim)) return other;
  }
  return {group_, own};
}

Result<StreamView> Tenure::AwaitVacancy(bool may_move) const {
  Result<StreamView> view;
  std::uint64_t beat = 0;
  Clock::duration silence{};
  Clock::time_point looked_at = Clock::now();
  const auto look = [&]() -> Status {
    view = StreamView::Of(stream_, connected_, options_.patience);
    if (!view) return Fail(view.error());
    const auto [group, other] = RivalIn(*view);
    // While the cluster does not answer, the other cannot renew its lease either.
    const Clock::time_point now = Clock::now();
    silence += std::min<Clock::duration>(now - std::exchange(looked_at, now), kBeat);
    if (std::exchange(beat, other.beat) != other.beat) silence = {};
    if (HasEnded(other) || silence > kLease || (other.binds && IsOfOtherFolder(other) && !may_move))
      return {};
    return Fail(Code::kUnavailable,
                "another archive is at work in {} as group {}. If that has been killed, the group "
                "is free after {} s, so give a longer --wait",
                Quoted(other.path), Quoted(group), kLease / 1s);
  };
  return launch::Retry(options_.patience, look).and_then([&] { return std::move(view); });
}

Status Tenure::Begin(const StreamView& view, bool may_move) {
  if (!may_move && view.ClaimOn(group_).binds && WasElsewhere(view)) {
    return Fail(Code::kConflict,
                "group {} of stream {} belongs to the archive in {}, which would miss the steps "
                "that this one released. For a second archive, give another --group. To go on "
                "here instead of there, give --take-over",
                Quoted(group_), Quoted(stream_), Quoted(view.ClaimOn(group_).path));
  }
  claim_.beat = seen_beat_ = view.ClaimOn(group_).beat;
  return Client::Connect({options_.client.cluster_file, options_.patience})
      .and_then([&](Client client) {
        own_client_ = std::move(client);
        return Check();
      })
      .map([&] {
        renewer_ = std::jthread([this](const std::stop_token& stop) { KeepRenewing(stop); });
      });
}

Status Tenure::Check() {
  std::unique_lock lock(mutex_);
  if (Clock::now() < sure_until_) return {};
  lock.unlock();
  return Renew(connected_.client, options_.patience).map_error([](Error error) {
    if (error.code == Code::kConflict) error.code = Code::kUnavailable;
    return error;
  });
}

void Tenure::Leave(bool binds) {
  renewer_ = {};
  claim_.binds = binds;
  claim_.pid = 0;
  std::ignore = Renew(own_client_.value(), kBeat);
}

Status Tenure::Renew(const Client& client, Timeout timeout) {
  const Clock::time_point sent_at = Clock::now();
  std::unique_lock lock(mutex_);
  ++claim_.beat;
  const wire::ClaimGroup command{group_, claim_, seen_beat_};
  lock.unlock();
  Status renewed = client::ArchiveCalls(client).Claim(stream_, command, timeout);
  lock.lock();
  if (renewed) sure_until_ = sent_at + kLease / 2;
  return renewed;
}

void Tenure::KeepRenewing(const std::stop_token& stop) {
  for (;;) {
    std::unique_lock lock(mutex_);
    if (stopped_.wait_for(lock, stop, kBeat, [&] { return stop.stop_requested(); })) return;
    lock.unlock();
    std::ignore = Renew(own_client_.value(), kBeat);
  }
}

}  // namespace sluice::archive
