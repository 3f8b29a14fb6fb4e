#include "consensus/log_file.h"

#include <algorithm>

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"

namespace sluice::consensus {
namespace {

constexpr std::uint64_t kMagic = 0x474F4C4349554C53;  // "SLUICLOG"
constexpr std::uint64_t kVersion = 1;
constexpr std::size_t kMinCompactionBytes = kMiB;
// Committed entries that compaction keeps, so that a slightly late follower needs no snapshot.
constexpr std::size_t kTrailingBytes = 256 * kKiB;

// Two numbers and their checksum: the start of the file, and of each record.
struct Header {
  std::uint64_t first = 0;
  std::uint64_t second = 0;
};
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kHeaderBytes = 3 * kWordBytes;

void StoreWord(std::uint64_t value, ByteSpan into) {
  boost::endian::native_to_little_inplace(value);
  std::memcpy(into.data(), &value, kWordBytes);
}

std::uint64_t LoadWord(ByteView from) {
  std::uint64_t value = 0;
  std::memcpy(&value, from.data(), kWordBytes);
  return boost::endian::little_to_native(value);
}

void StoreHeader(Header header, ByteSpan into) {
  StoreWord(header.first, into);
  StoreWord(header.second, into.subspan(kWordBytes));
  StoreWord(ChecksumOf(into.first(2 * kWordBytes)), into.subspan(2 * kWordBytes));
}

std::optional<Header> LoadHeader(ByteView from) {
  if (from.size() < kHeaderBytes ||
      ChecksumOf(from.first(2 * kWordBytes)) != LoadWord(from.subspan(2 * kWordBytes))) {
    return std::nullopt;
  }
  return Header{LoadWord(from), LoadWord(from.subspan(kWordBytes))};
}

template <class Record>
void AddRecord(const Record& record, Entries entries, Bytes& out) {
  const std::size_t start = out.size();
  out.resize(start + kHeaderBytes);
  EncodeWithEntries(record, entries, out, record.snapshot ? record.snapshot->state.size() : 0);
  const ByteView payload = ByteView(out).subspan(start + kHeaderBytes);
  StoreHeader({payload.size(), ChecksumOf(payload)}, ByteSpan(out).subspan(start));
}

// Empty if it is missing or cannot be read.
Bytes ReadFile(io::Directory& directory, const std::string& name) {
  const auto files = directory.List();
  if (!files) return {};
  const auto file = std::ranges::find(*files, name, &io::Directory::File::name);
  if (file == files->end()) return {};
  Bytes contents(file->bytes);
  if (!directory.Read(name, 0, contents)) return {};
  return contents;
}

std::size_t MemoryOf(const Entry& entry) { return sizeof(Entry) + entry.data.size(); }

}  // namespace

Status LogFile::Load() {
  const std::optional<Header> seen = LoadHeader(ReadFile(directory_, kSeenName));
  seen_ = seen && seen->first == kMagic ? seen->second : 0;
  const Bytes contents = ReadFile(directory_, kName);
  const std::optional<Header> header = LoadHeader(contents);
  if (!header || header->first != kMagic) return {};
  if (header->second > kVersion) {
    return Fail(Code::kDenied, "{} has format {}, from a later release; this one reads format {}",
                kName, header->second, kVersion);
  }
  Bytes state;
  if (Replay(ByteView(contents).subspan(kHeaderBytes), state) && !log_.empty()) {
    state_bytes_ = state.size();
    host_.Restore(state);
  } else {
    log_ = {};
    term_ = 0;
    witnessed_ = 0;
  }
  MarkSaved();
  return {};
}

bool LogFile::Replay(ByteView records, Bytes& state) {
  while (records.size() >= kHeaderBytes) {
    const std::optional<Header> header = LoadHeader(records);
    if (!header) return false;
    const auto [length, checksum] = *header;
    if (length > records.size() - kHeaderBytes) break;
    const ByteView payload = records.subspan(kHeaderBytes, length);
    if (ChecksumOf(payload) != checksum) return false;
    auto record = Decode<WithEntries<Record>>(payload);
    if (!record || !Replay(std::move(*record), state)) return false;
    records = records.subspan(kHeaderBytes + length);
  }
  torn_ = !records.empty();
  return true;
}

bool LogFile::Replay(WithEntries<Record> record, Bytes& state) {
  auto& [term, witnessed, after, snapshot] = record.head;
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
  return true;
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
}

bool LogFile::Save() {
  if (log_.empty() || (head_saved_ && saved_through_ == log_.last().index)) return true;
  if (torn_) return Rewrite();
  Bytes bytes;
  AddRecord(Record{term_, witnessed_, saved_through_}, log_.After(saved_through_), bytes);
  if (!Wrote(directory_.Append(kName, bytes))) return false;
  MarkSaved();
  return true;
}

void LogFile::SaveSeen() {
  if (seen_saved_ || !log_.empty() || host_.Applied() == 0) return;
  Bytes bytes(kHeaderBytes);
  StoreHeader({kMagic, host_.Applied()}, bytes);
  seen_saved_ = directory_.Write(kSeenName, bytes).has_value();
}

bool LogFile::Replace(Snapshot snapshot, std::vector<Entry> entries) {
  const Position base = snapshot.base;
  RaiseTerm(entries.empty() ? base.term : entries.back().term);
  const Record record{term_, witnessed_, base.index, std::move(snapshot)};
  if (!WriteWhole(record, entries)) return false;
  log_ = Log(base, record.snapshot->membership);
  appended_bytes_ = 0;
  for (Entry& entry : entries) Append(std::move(entry));
  MarkSaved();
  host_.Restore(record.snapshot->state);
  return true;
}

bool LogFile::CompactIfDue() {
  if (appended_bytes_ <= std::max(kMinCompactionBytes, state_bytes_)) return false;
  LogIndex base = std::min(log_.committed(), host_.Applied());
  for (std::size_t kept = 0; base > log_.base().index; --base) {
    kept += MemoryOf(log_.After(base - 1).front());
    if (kept > kTrailingBytes) break;
  }
  if (base <= log_.base().index) return false;
  log_.DropThrough(base);
  appended_bytes_ = 0;
  std::ignore = Rewrite();  // After a failure the next Save() tries again, and reports it.
  return true;
}

bool LogFile::Rewrite() {
  const LogIndex base = log_.base().index;
  if (!WriteWhole({term_, witnessed_, base, SnapshotAt(base)}, log_.After(base))) return false;
  MarkSaved();
  return true;
}

bool LogFile::WriteWhole(const Record& record, Entries entries) {
  state_bytes_ = record.snapshot->state.size();
  Bytes bytes(kHeaderBytes);
  StoreHeader({kMagic, kVersion}, bytes);
  AddRecord(record, entries, bytes);
  // A write that fails may have left either file, so only another whole one may follow it.
  return Wrote(directory_.Write(kName, bytes));
}

bool LogFile::Wrote(Status outcome) {
  torn_ = !outcome;
  if (torn_) write_error_ = std::move(outcome.error());
  return !torn_;
}

void LogFile::MarkSaved() {
  head_saved_ = true;
  saved_through_ = log_.last().index;
}

}  // namespace sluice::consensus
