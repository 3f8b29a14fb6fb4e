#include "consensus/log_file.h"

#include <algorithm>

#include "io/record_file.h"

namespace sluice::consensus {
namespace {

constexpr io::RecordFormat kFormat{LogFile::kName, 0x474F4C4349554C53 /* "SLUICLOG" */, 6};

template <class Record>
void AddRecord(const Record& record, Entries entries, Bytes& out) {
  const std::size_t start = io::BeginRecord(out);
  EncodeWithEntries(record, entries, out, record.snapshot ? record.snapshot->state.size() : 0);
  io::EndRecord(start, out);
}

std::size_t MemoryOf(const Entry& entry) { return sizeof(Entry) + entry.data.size(); }

}  // namespace

Status LogFile::Load() {
  if (overflow_ != nullptr) {
    Status marked = directory_.Read(kOverflowMarkName, 0, {});
    if (!marked && marked.error().code != Code::kDataLost) return marked;
    overflows_ = marked.has_value();
  }
  const Result<io::RecordFile> file = io::ReadRecordFile(place(), kFormat);
  if (!file) return Fail(file.error());
  Bytes state;
  const auto replay = [&](ByteView payload) {
    if (file->version <= 5) {
      auto record = Decode<WithEntries<EarlierRecord>>(payload);
      if (!record) return false;
      auto& [term, witnessed, after, snapshot] = record->head;
      return Replay({{term, witnessed, after, std::move(snapshot)}, std::move(record->entries)},
                    state);
    }
    auto record = Decode<WithEntries<Record>>(payload);
    return record && Replay(std::move(*record), state);
  };
  // A log that has lost acknowledged entries would pass for a slow node's, which is worse than
  // none.
  if (file->end != io::RecordFile::End::kDamaged && std::ranges::all_of(file->payloads, replay) &&
      !log_.empty()) {
    state_bytes_ = state.size();
    host_.Restore(state);
    RemoveOldOverflow();
  } else {
    log_ = {};
    term_ = 0;
    witnessed_ = known_committed_ = 0;
  }
  if (file->end != io::RecordFile::End::kClean) condition_ = Condition::kTorn;
  MarkSaved();
  if (file->outdated) {
    condition_ = Condition::kTorn;
    head_saved_ = false;
  }
  return {};
}

bool LogFile::Replay(WithEntries<Record> record, Bytes& state) {
  auto& [term, witnessed, after, snapshot, committed] = record.head;
  if (snapshot) {
    if (!ValidImage(*snapshot, {}, term)) return false;
    log_ = Log(snapshot->base, std::move(snapshot->membership));
    state = std::move(snapshot->state);
  }
  if (after < log_.base().index || after > log_.last().index) return false;
  if (!ValidRun(log_.PositionOf(after), record.entries, term)) return false;
  RaiseTerm(term);
  witnessed_ = witnessed;
  log_.DropAfter(after);
  for (Entry& entry : record.entries) Append(std::move(entry));
  known_committed_ = committed;
  return committed <= log_.last().index;
}

Snapshot LogFile::SnapshotAt(LogIndex index) const {
  return {log_.PositionOf(index), log_.MembershipAt(index), host_.Snapshot()};
}

void LogFile::RaiseTerm(Term term) {
  if (term <= term_) return;
  term_ = term;
  head_saved_ = false;
}

// One such index is proof enough, so a former voter does not go on writing.
void LogFile::Witness(LogIndex committed) {
  if (committed <= log_.last().index || witnessed_ > log_.last().index) return;
  witnessed_ = committed;
  head_saved_ = false;
}

void LogFile::Append(Entry entry) {
  appended_bytes_ += MemoryOf(entry);
  log_.Append(std::move(entry));
}

void LogFile::DropAfter(LogIndex index) {
  log_.DropAfter(index);
  saved_through_ = std::min(saved_through_, index);
  known_committed_ = std::min(known_committed_, index);
}

bool LogFile::Save() {
  if (log_.empty() || (head_saved_ && saved_through_ == log_.last().index)) return true;
  if (condition_ == Condition::kWhole) {
    Bytes bytes;
    AddRecord(Record{term_, witnessed_, saved_through_, {}, known_committed_},
              log_.After(saved_through_), bytes);
    if (Status appended = place().Append(kName, bytes); !appended) {
      condition_ = Condition::kTorn;
      write_error_ = std::move(appended.error());
    }
  }
  if (condition_ == Condition::kTorn) return Rewrite();
  MarkSaved();
  return true;
}

void LogFile::SaveCommitted() {
  if (known_committed_ == saved_committed_ || condition_ == Condition::kTorn) return;
  head_saved_ = false;
  std::ignore = Save();  // After a failure the next Save() tries again, and reports it.
}

bool LogFile::RewriteIfDeleted() {
  if (log_.empty()) return true;
  const Status found = directory_.Read(overflows_ ? kOverflowMarkName : kName, 0, {});
  return found || found.error().code != Code::kDataLost || Rewrite();
}

void LogFile::BringBack() {
  if (!overflows_ || log_.empty()) return;
  // Enough for it to grow, and be replaced.
  const std::uint64_t wanted = 2 * (state_bytes_ + std::max(slack_bytes_, state_bytes_));
  if (directory_.FreeBytes().value_or(0) >= wanted) std::ignore = Rewrite();
}

bool LogFile::Replace(Snapshot snapshot, std::vector<Entry> entries) {
  const Position base = snapshot.base;
  RaiseTerm(entries.empty() ? base.term : entries.back().term);
  const Record record{term_, witnessed_, base.index, std::move(snapshot)};
  if (!WriteWhole(record, entries)) return false;
  log_ = Log(base, record.snapshot->membership);
  appended_bytes_ = 0;
  known_committed_ = 0;
  for (Entry& entry : entries) Append(std::move(entry));
  MarkSaved();
  host_.Restore(record.snapshot->state);
  return true;
}

void LogFile::Clear() {
  log_ = {};
  witnessed_ = known_committed_ = 0;
  condition_ = Condition::kTorn;
  if (Status removed = place().Remove(kName); !removed) write_error_ = removed.error();
}

bool LogFile::CompactIfDue() {
  most_state_memory_ = std::max(most_state_memory_, host_.StateMemory());
  const bool too_large = !host_.CouldReplay(most_state_memory_);
  if (!too_large && appended_bytes_ <= std::max(slack_bytes_, state_bytes_)) return false;
  // Some committed entries stay, so that a slightly late follower needs no snapshot.
  LogIndex base = std::min(log_.committed(), host_.Applied());
  for (std::size_t kept = 0; base > log_.base().index; --base) {
    kept += MemoryOf(log_.After(base - 1).front());
    if (kept > slack_bytes_ / 4) break;
  }
  const bool moves = base > log_.base().index;
  if (!moves && !too_large) return false;
  if (moves) log_.DropThrough(base);
  appended_bytes_ = 0;
  most_state_memory_ = host_.StateMemory();
  std::ignore = Rewrite();  // After a failure the next Save() tries again, and reports it.
  return moves;
}

bool LogFile::Rewrite() {
  const LogIndex base = log_.base().index;
  const Record record{term_, witnessed_, base, SnapshotAt(base), known_committed_};
  if (!WriteWhole(record, log_.After(base))) return false;
  MarkSaved();
  return true;
}

bool LogFile::WriteWhole(const Record& record, Entries entries) {
  state_bytes_ = record.snapshot->state.size();
  Bytes bytes = io::StartRecordFile(kFormat);
  AddRecord(record, entries, bytes);
  const Status written = Store(bytes);
  // A write that fails may have left either file, so only another whole one may follow it.
  condition_ = written ? Condition::kWhole : Condition::kTorn;
  if (!written) write_error_ = written.error();
  return written.has_value();
}

// The mark changes once the new file is whole, and before the old one goes.
Status LogFile::Store(ByteView contents) {
  Status written = directory_.Write(kName, contents);
  if (written && log_.empty()) RemoveOldOverflow();
  if (overflow_ == nullptr ||
      (written ? !overflows_ : written.error().code != Code::kBackpressure)) {
    return written;
  }
  const Status moved = written ? directory_.Remove(kOverflowMarkName)
                               : overflow_->Write(kName, contents).and_then([&] {
                                   overflows_ = true;  // Even a failed write may leave the mark.
                                   return directory_.Write(kOverflowMarkName, {});
                                 });
  return moved.map([&] {
    overflows_ = !written;
    std::ignore = (overflows_ ? directory_ : *overflow_).Remove(kName);
  });
}

// Not before there is another log, since its mark may be in a folder that is only out of sight.
void LogFile::RemoveOldOverflow() {
  if (overflow_ != nullptr && !overflows_) std::ignore = overflow_->Remove(kName);
}

void LogFile::MarkSaved() {
  head_saved_ = true;
  saved_through_ = log_.last().index;
  saved_committed_ = known_committed_;
}

}  // namespace sluice::consensus
