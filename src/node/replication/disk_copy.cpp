#include "node/replication/disk_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/cluster/disk_copies.h"
#include "core/records/metadata.h"
#include "core/recovery/lineage.h"
#include "io/record_file.h"
#include "migration/migration.h"

namespace sluice::node {
namespace {

// The first record is a Head, and the second a snapshot. Then each append is a record of encoded
// entries, and another Head.
constexpr std::size_t kFirstEntries = 2;
constexpr io::RecordFormat kFormat{DiskCopy::kName, 0x5950434349554C53 /* "SLUICCPY" */, 6};
// Each record is a Note, and the last one counts.
constexpr io::RecordFormat kNoteFormat{DiskCopy::kNoteName, 0x544F4E4349554C53 /* "SLUICNOT" */, 1};

constexpr Duration kWritePeriod = 1s;
constexpr Duration kReadBackPeriod = 5s;
// Of the ledger's share of memory, entries that wait for a slow disk may take one part in so many.
constexpr std::size_t kUnwrittenShare = 32;
// If the voters' disks hang, other nodes step in, a few at a time.
constexpr Duration kStepInAfter = 2s;
constexpr Duration kStepInLaterPerNode = 100ms;

// A node with no vote writes a whole snapshot, so each waits a turn longer than the one before it.
// The first few then stay close behind, and all together ask little of a folder that they share.
Duration RefreshDelay(const core::Overview& state, std::size_t place) {
  constexpr Duration kTurn = 100ms;
  constexpr Duration kTurnPerMiB = 250ms;
  return kWritePeriod + place * (kTurn + kTurnPerMiB * (state.replicated_bytes() / kMiB));
}

struct Head {
  std::uint64_t owner = 0;
  StandingNote::Mark mark{};
};

// That has only the owner.
bool HasOneHead(const io::RecordFile& file) { return file.version <= 4; }

std::optional<Head> LastHeadOf(const io::RecordFile& file) {
  const std::size_t records = file.payloads.size();
  if (records < kFirstEntries) return std::nullopt;
  if (HasOneHead(file)) {
    const auto owner = Decode<std::uint64_t>(file.payloads[0]);
    return owner ? std::optional(Head{*owner}) : std::nullopt;
  }
  const std::size_t last = records < kFirstEntries + 2 ? 0 : records - 1 - records % 2;
  const auto head = Decode<Head>(file.payloads[last]);
  return head ? std::optional(*head) : std::nullopt;
}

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
  for (std::size_t at = kFirstEntries; at < file.payloads.size(); at += HasOneHead(file) ? 1 : 2) {
    for (codec::Reader entries(file.payloads[at]); entries.ok() && !entries.Finished();) {
      std::ignore = ledger.ApplyEntry(entries.View(), {});
    }
  }
  return {};
}

Result<core::Ledger> ReadAsStored(io::Directory& directory) {
  core::Ledger ledger(migration::Open);
  return io::ReadRecordFile(directory, kFormat)
      .and_then([&](const io::RecordFile& file) { return Replay(file, ledger); })
      .map([&] { return std::move(ledger); });
}

Bytes WithRecord(Bytes front, const auto& payload) {
  const std::size_t start = io::BeginRecord(front);
  codec::Writer(front).Write(payload);
  io::EndRecord(start, front);
  return front;
}

// With its note, since a copy that is put back beside a later note counts as another disk's.
Status SetAside(io::Directory& directory, LogIndex through) {
  const auto copy = [&](const io::RecordFormat& format, std::string_view suffix) {
    return io::ReadRecordFile(directory, format).and_then([&](const io::RecordFile& file) {
      if (file.payloads.empty()) return Status();
      return directory.Write(fmt::format("{}{}{}", DiskCopy::kAsidePrefix, through, suffix),
                             file.contents);
    });
  };
  return copy(kFormat, "").and_then([&] { return copy(kNoteFormat, ".note"); });
}

Status StoreNote(ReadBack& file, bool whole, const auto& note) {
  const Bytes bytes = WithRecord(whole ? io::StartRecordFile(kNoteFormat) : Bytes(), note);
  return file.Store(whole, bytes);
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
      satisfied_at_(self.loop.Now()),
      fresh_at_(satisfied_at_) {}

Result<core::Ledger> DiskCopy::Read(io::Directory& directory) {
  return ReadAsStored(directory).map([](core::Ledger&& ledger) {
    ledger.EndMigration();
    return std::move(ledger);
  });
}

void DiskCopy::Reread(std::function<void(Result<std::shared_ptr<const core::Ledger>>)> done) {
  disk_loop_.Post([&directory = directory_, &loop = self_.loop,
                   done = lifetime_.Guard(std::move(done))]() mutable {
    auto copy = Read(directory).map([](core::Ledger&& ledger) {
      return std::make_shared<const core::Ledger>(std::move(ledger));
    });
    loop.Post([done = std::move(done), copy = std::move(copy)]() mutable { done(copy); });
  });
}

void DiskCopy::RereadAsStored(std::function<void(const Result<Bytes>&)> done) {
  disk_loop_.Post([&directory = directory_, &loop = self_.loop,
                   done = lifetime_.Guard(std::move(done))]() mutable {
    Result<Bytes> copy = ReadAsStored(directory).map(&core::Ledger::Snapshot);
    loop.Post([done = std::move(done), copy = std::move(copy)]() mutable { done(copy); });
  });
}

Status DiskCopy::Load() {
  return LoadCopy().and_then([this] { return LoadNote(); });
}

Status DiskCopy::LoadCopy() {
  const Result<io::RecordFile> file = io::ReadRecordFile(directory_, kFormat);
  if (!file) return Fail(file.error());
  const std::optional<Head> head = LastHeadOf(*file);
  if (!head || head->owner != owner_) return {};
  has_file_ = !file->outdated;
  mark_ = mark_in_file_ = head->mark;
  return Replay(*file, ledger_).map([this] {
    file_through_ = state_.index;
    loaded_ = core::LandmarkOnDisk(state_);
  });
}

// A new id is on disk before the node joins with it, so a node that has yet to write a copy is not
// taken for one that has lost it.
Status DiskCopy::LoadNote() {
  const Result<io::RecordFile> file = io::ReadRecordFile(directory_, kNoteFormat);
  if (!file) return Fail(file.error());
  const Note last =
      file->payloads.empty() ? Note() : Decode<Note>(file->payloads.back()).value_or(Note());
  if (last.owner == owner_) note_ = last;
  ballot_ = note_.disk.pledged;
  const bool intact = last.owner == owner_ && file->end != io::RecordFile::End::kDamaged &&
                      state_.index >= note_.through;
  if (intact) return {};
  has_file_ = false;
  note_ = {owner_, {self_.loop.Random(), ballot_}};
  if (Status written = StoreNote(files_->note, true, note_); !written) {
    is_damaged_ = true;
    Warn(written.error());
  }
  return {};
}

void DiskCopy::Pledge(std::uint64_t ballot) {
  ballot_ = std::max(ballot_, ballot);
  Write();
}

void DiskCopy::OnApplied(ByteView entry) {
  if (unwritten_) {
    largest_in_file_ = std::max(largest_in_file_, state_.replicated_bytes());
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

void DiskCopy::OnGoneBack() {
  file_is_given_up_ = true;
  has_file_ = false;
  written_ = reported_ = 0;
  writing_in_vain_ = writing_;
}

void DiskCopy::Tick(bool votes) {
  const Instant now = self_.loop.Now();
  const bool advanced = std::exchange(on_disk_, state_.on_disk) != state_.on_disk;
  if (advanced || state_.on_disk >= state_.disk_due || !Enrolled()) satisfied_at_ = now;
  if (note_.disk.pledged < ballot_) Write();
  if (!Enrolled()) return;
  const std::size_t place = place_.In(state_, self_.id());
  keeping_up_ = votes || now - satisfied_at_ > kStepInAfter + place * kStepInLaterPerNode;
  const bool too_large = !core::CouldReplay(state_, largest_in_file_);
  if (!keeping_up_ || too_large) StopFollowing();
  const bool is_marked = mark_in_file_ == mark_;
  if (writing_ || (note_.through >= state_.disk_due && !too_large && is_marked)) fresh_at_ = now;
  const bool stale = now - fresh_at_ > RefreshDelay(state_, place);
  const bool behind =
      !has_file_ || is_damaged_ || fails_ || stale || (votes && written_ < state_.index);
  if (behind && !writing_ && writes_.Due(now, kWritePeriod)) Write();
  WriteIfOwed();
  if (has_file_ && !reading_back_ && read_backs_.Due(now, kReadBackPeriod)) ReadSomeBack();
}

void DiskCopy::Finish(io::Task done) {
  if (!keeping_up_ || !Enrolled() || written_ >= state_.index) return done();
  if (std::exchange(writing_, false)) StopFollowing();
  rests_until_ = {};
  Write(std::move(done));
}

void DiskCopy::ReadSomeBack() {
  reading_back_ = true;
  auto done = lifetime_.Guard([this](const Status& sound) {
    reading_back_ = false;
    if (sound) return;
    spdlog::warn("the ledger's copy on disk will be written again: {}", sound.error().message);
    is_damaged_ = true;
    StopFollowing();
  });
  disk_loop_.Post([files = files_, &loop = self_.loop, done = std::move(done)]() mutable {
    Status sound = files->copy.CheckSome().and_then([&] { return files->note.CheckSome(); });
    loop.Post([done = std::move(done), sound = std::move(sound)]() mutable { done(sound); });
  });
}

void DiskCopy::NoteFounding(io::Task note) {
  const bool first = state_.on_disk == 0 && !has_file_ && Enrolled() && MayWrite();
  first ? Write(std::move(note)) : disk_loop_.Post(std::move(note));
}

bool DiskCopy::NeedsToBeNoted() const {
  return !can_be_noted_ && Enrolled() &&
         core::OnlyNoteShowsNewDisk(state_, state_.nodes[self_.id()]);
}

bool DiskCopy::Owes() const {
  return keeping_up_ && Enrolled() && state_.disk_due > std::max(state_.on_disk, reported_) &&
         !NeedsToBeNoted();
}

void DiskCopy::StopFollowing() { unwritten_.reset(); }

void DiskCopy::WriteIfOwed() {
  if (!Owes()) return;
  written_ >= state_.disk_due ? Report() : Write();
}

void DiskCopy::Write(io::Task then) {
  if (!MayWrite()) return;
  writing_ = true;
  // A pledge needs only a note, and may come before this process has joined.
  const bool copies = Enrolled() && note_.disk.pledged >= ballot_;
  const bool whole = !copies || !unwritten_;
  const Note note{owner_, {note_.disk.id, ballot_}, copies ? state_.index : note_.through};
  Bytes bytes;
  if (copies) {
    bytes = whole ? WholeFile() : TakeEntries();
    unwritten_ = BegunRecord();
    mark_in_file_ = mark_;
  }
  const bool keeps = copies && (file_is_given_up_ || !core::HasPassed(state_, loaded_) ||
                                (state_.kept_files && file_through_ < state_.kept_files->since));
  const LogIndex kept_through = keeps ? file_through_ : 0;
  auto done = lifetime_.Guard(std::bind_front(&DiskCopy::OnWritten, this, note, copies, whole));
  disk_loop_.Post([&directory = directory_, files = files_, &loop = self_.loop, copies, whole, note,
                   kept_through, bytes = std::move(bytes), then = std::move(then), done]() mutable {
    const bool sets_aside = kept_through != 0 && kept_through != files->set_aside_through;
    Status written = sets_aside ? SetAside(directory, kept_through) : Status();
    if (written && copies) files->set_aside_through = kept_through;
    if (written && copies) written = files->copy.Store(whole, std::exchange(bytes, {}));
    if (written) written = StoreNote(files->note, whole, note);
    then();
    loop.Post([done = std::move(done), written = std::move(written)]() mutable { done(written); });
  });
}

Bytes DiskCopy::TakeEntries() {
  Bytes record = std::move(*unwritten_);
  io::EndRecord(0, record);
  record = WithRecord(std::move(record), Head{owner_, mark_});
  room_for_entries_ -= std::min(room_for_entries_, record.size());
  return record;
}

Bytes DiskCopy::WholeFile() {
  Bytes front = WithRecord(io::StartRecordFile(kFormat), Head{owner_, mark_});
  const std::size_t snapshot_at = io::BeginRecord(front);
  // In place, since the ledger's memory has no room for a second copy.
  Bytes file = ledger_.Snapshot();
  room_for_entries_ = std::max(2 * file.size(), slack_bytes_);
  largest_in_file_ = state_.replicated_bytes();
  file.insert(file.begin(), front.begin(), front.end());
  io::EndRecord(snapshot_at, file);
  return file;
}

void DiskCopy::OnWritten(const Note& note, bool copied, bool whole, const Status& written) {
  writing_ = false;
  fails_ = !written && written.error().code != Code::kBackpressure;
  const bool in_vain = std::exchange(writing_in_vain_, false);
  if (!written) {
    StopFollowing();
    rests_until_ = self_.loop.Now() + kWritePeriod;
    return Warn(written.error());
  }
  note_ = note;
  if (!copied || in_vain) return;
  written_ = file_through_ = note.through;
  file_is_given_up_ = false;
  loaded_ = {};
  has_file_ = true;
  is_damaged_ = is_damaged_ && !whole;
  // Also if a later entry has come due meanwhile, which on a busy ledger one always has.
  if (Owes()) Report();
  WriteIfOwed();
}

void DiskCopy::Warn(const Error& error) {
  if (warnings_.Due(self_.loop.Now(), kWarningPeriod)) {
    spdlog::error("this node cannot keep the ledger on disk: {}", error.message);
  }
}

void DiskCopy::Report() {
  reported_ = written_;
  proposer_.Propose(core::OnDisk{self_.receipt(), written_});
}

}  // namespace sluice::node
