#include "node/replication/disk_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "io/record_file.h"

namespace sluice::node {
namespace {

// The first record is the owner, and the second a snapshot. Each later one is some encoded entries.
constexpr std::size_t kFirstEntries = 2;
constexpr io::RecordFormat kFormat{DiskCopy::kName, 0x5950434349554C53 /* "SLUICCPY" */, 1};

constexpr Duration kWritePeriod = 1s;
// Of the ledger's share of memory, entries that wait for a slow disk may take one part in so many.
constexpr std::size_t kUnwrittenShare = 32;
// If the voters' disks hang, other nodes step in, a few at a time.
constexpr Duration kStepInAfter = 2s;
constexpr Duration kStepInLaterPerNode = 100ms;

Bytes BegunRecord() {
  Bytes record;
  std::ignore = io::BeginRecord(record);
  return record;
}

Status Replay(const io::RecordFile& file, core::Ledger& ledger) {
  if (file.payloads.size() < kFirstEntries) return {};
  if (const Result<bool> restored = ledger.Restore(file.payloads[1]); !restored) {
    return Fail(restored.error());
  }
  for (const ByteView payload : std::views::drop(file.payloads, kFirstEntries)) {
    for (codec::Reader entries(payload); entries.ok() && !entries.Finished();) {
      std::ignore = ledger.ApplyEntry(entries.View(), {});
    }
  }
  return {};
}

// On the disk's loop.
Status Store(io::Directory& directory, bool whole, const Bytes& bytes) {
  if (whole) return directory.Write(DiskCopy::kName, bytes);
  return directory.Append(DiskCopy::kName, bytes).and_then([&] {
    return directory.Sync(DiskCopy::kName);
  });
}

}  // namespace

DiskCopy::DiskCopy(const Self& self, core::Ledger& ledger, Proposer& proposer,
                   io::Directory& directory, io::Loop& disk_loop, std::uint64_t owner,
                   std::size_t slack_bytes)
    : self_(self),
      ledger_(ledger),
      state_(ledger.state()),
      proposer_(proposer),
      directory_(directory),
      disk_loop_(disk_loop),
      owner_(owner),
      slack_bytes_(slack_bytes),
      satisfied_at_(self.loop.Now()) {}

Result<core::Ledger> DiskCopy::Read(io::Directory& directory) {
  core::Ledger ledger;
  return io::ReadRecordFile(directory, kFormat)
      .and_then([&](const io::RecordFile& file) { return Replay(file, ledger); })
      .map([&] { return std::move(ledger); });
}

Status DiskCopy::Load() {
  const Result<io::RecordFile> file = io::ReadRecordFile(directory_, kFormat);
  if (!file) return Fail(file.error());
  if (file->payloads.size() < kFirstEntries || Decode<std::uint64_t>(file->payloads[0]) != owner_) {
    return {};
  }
  // Each write is synced before the next begins, so a torn tail was never reported.
  has_file_ = file->end != io::RecordFile::End::kDamaged;
  forgetful_ = !has_file_;
  return Replay(*file, ledger_);
}

void DiskCopy::OnApplied(ByteView entry) {
  if (unwritten_) {
    codec::Writer(*unwritten_).Write(entry.size());
    unwritten_->insert(unwritten_->end(), entry.begin(), entry.end());
    const std::size_t most = self_.info.ledger_bytes / kUnwrittenShare;
    if (unwritten_->size() > std::min(room_for_entries_, most)) {
      StopFollowing();
    } else if (unwritten_->size() > most / 2) {
      Write();
    }
  }
  WriteIfOwed();
}

void DiskCopy::Tick(bool votes) {
  const Instant now = self_.loop.Now();
  const bool advanced = std::exchange(on_disk_, state_.on_disk) != state_.on_disk;
  if (advanced || state_.on_disk >= state_.disk_due || !Enrolled()) satisfied_at_ = now;
  if (!Enrolled()) return;
  // This process's own Join came after all that an earlier one promised.
  forgetful_ = false;
  keeping_up_ = votes || now - satisfied_at_ > kStepInAfter + self_.id() * kStepInLaterPerNode;
  if (!keeping_up_) StopFollowing();
  const bool behind = !has_file_ || (votes && written_ < state_.index);
  if (behind && !writing_ && writes_.Due(now, kWritePeriod)) Write();
  WriteIfOwed();
}

bool DiskCopy::Owes() const {
  return keeping_up_ && state_.disk_due > std::max(state_.on_disk, reported_);
}

void DiskCopy::StopFollowing() { unwritten_.reset(); }

void DiskCopy::WriteIfOwed() {
  if (!Owes()) return;
  written_ >= state_.disk_due ? Report() : Write();
}

void DiskCopy::Write() {
  if (writing_ || self_.loop.Now() < rests_until_) return;
  writing_ = true;
  const bool whole = !unwritten_;
  Bytes bytes = whole ? WholeFile() : TakeEntries();
  unwritten_ = BegunRecord();
  auto done = lifetime_.Guard(std::bind_front(&DiskCopy::OnWritten, this, state_.index));
  disk_loop_.Post([&directory = directory_, &loop = self_.loop, whole, bytes = std::move(bytes),
                   done]() mutable {
    Status written = Store(directory, whole, std::exchange(bytes, {}));
    loop.Post([done = std::move(done), written = std::move(written)]() mutable { done(written); });
  });
}

Bytes DiskCopy::TakeEntries() {
  Bytes record = std::move(*unwritten_);
  room_for_entries_ -= std::min(room_for_entries_, record.size());
  io::EndRecord(0, record);
  return record;
}

Bytes DiskCopy::WholeFile() {
  Bytes front = io::StartRecordFile(kFormat);
  const std::size_t owner_at = io::BeginRecord(front);
  codec::Writer(front).Write(owner_);
  io::EndRecord(owner_at, front);
  const std::size_t snapshot_at = io::BeginRecord(front);
  // In place, since the ledger's memory has no room for a second copy.
  Bytes file = ledger_.Snapshot();
  room_for_entries_ = std::max(2 * file.size(), slack_bytes_);
  file.insert(file.begin(), front.begin(), front.end());
  io::EndRecord(snapshot_at, file);
  return file;
}

void DiskCopy::OnWritten(LogIndex through, const Status& written) {
  writing_ = false;
  if (written) {
    written_ = through;
    has_file_ = true;
    // Also if a later entry has come due meanwhile, which on a busy ledger one always has.
    if (Owes()) Report();
    return WriteIfOwed();
  }
  StopFollowing();
  rests_until_ = self_.loop.Now() + kWritePeriod;
  if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::error("this node cannot keep the ledger on disk: {}", written.error().message);
  }
}

void DiskCopy::Report() {
  reported_ = written_;
  proposer_.Propose(core::OnDisk{self_.receipt(), written_});
}

}  // namespace sluice::node
