#include "store/flash/segment_files.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/text.h"

namespace sluice::store {
namespace {

constexpr std::uint64_t kPageBytes = PageCache::kPageBytes;
// Bytes can be garbled on their way in, and a device can fail for a moment.
constexpr int kReadAttempts = 3;
// In one file. More than this is a failed device, which may take long over each.
constexpr int kMostBadPages = 8;
// Most damage is no copy in the making, so each later look waits twice as long.
constexpr Duration kFirstLookAtDamage = 10s;

// What fits the buffer and can be read directly.
std::uint64_t UsableBytes(std::uint64_t bytes) {
  return std::min(bytes, kMaxSegmentBytes) / kPageBytes * kPageBytes;
}

}  // namespace

SegmentFiles::SegmentFiles(const StoreOptions& options, FragmentIndex& index)
    : loop_(*options.flash_loop),
      directory_(*options.flash),
      index_(index),
      owner_(options.owner),
      capacity_(options.flash_bytes),
      mark_(options.flash_mark),
      reading_(options.flash_bytes_per_s),
      writing_(options.flash_bytes_per_s),
      some_are_missing_(options.some_flash_is_missing) {}

Status SegmentFiles::Recover() {
  const Result<bool> progressed = List() && !unread_.empty() ? LoadNext() : Result<bool>(listed_);
  if (!progressed) return Fail(progressed.error());
  PublishUnread(*progressed);
  transferred_ = 0;
  return {};
}

bool SegmentFiles::RecoverMore() {
  const bool progressed = listed_ ? LoadNext().value_or(false) : List();
  PublishUnread(progressed);
  return progressed;
}

Result<bool> SegmentFiles::LoadNext() {
  // A segment whose name has an older generation cannot hold it. Readers go on to the newer ones.
  if (const Generation wanted = wanted_; std::exchange(sorted_for_, wanted) != wanted) {
    std::ranges::stable_sort(unread_, {}, [wanted](const SegmentName& name) {
      return std::pair(name.newest < wanted, name.newest);
    });
  }
  const SegmentName name = unread_.front();
  unread_.pop_front();
  Result<bool> loaded = Load(name);
  if (!loaded.value_or(false)) unread_.push_back(name);
  return loaded;
}

bool SegmentFiles::List() {
  const auto listing = directory_.List();
  if (!Succeeded(listing)) return false;
  std::vector<std::pair<SegmentName, File>> found;
  for (const io::Directory::File& listed : *listing) {
    const File file{listed.name, listed.bytes};
    if (!SegmentName::Resembles(file.name)) continue;
    used_ += file.bytes;
    if (const std::optional<SegmentName> name = SegmentName::Parse(file.name)) {
      found.emplace_back(*name, file);
      last_number_ = std::max(last_number_, name->number);
    } else {
      garbage_.push_back({file});
    }
  }
  for (auto& [name, file] : found) {
    // Folders that were joined have each counted from 1. Only this process knows the new number.
    if (files_.contains(name.number)) name.number = ++last_number_;
    file.number = name.number;
    files_.emplace(name.number, std::move(file));
    unread_.push_back(name);
  }
  // The last written is the one that would show a later release's format.
  std::ranges::sort(unread_, std::greater(), &SegmentName::number);
  listed_ = true;
  return true;
}

Result<bool> SegmentFiles::Load(const SegmentName& name) {
  const File& file = files_.at(name.number);
  ByteSpan contents = buffer_.bytes().first(UsableBytes(file.bytes));
  const Status read = contents.empty() ? Status() : ReadFile(file, 0, contents);
  bool whole = true;
  if (!Succeeded(read) && read.error().code == Code::kDataLost) {
    contents = {};
  } else if (!read) {
    // A bad sector must not hide the other records. Its own stay in doubt, as the fault may pass.
    if (partly_read_.contains(name.number)) return false;
    const std::optional<int> bad_pages = ReadPageByPage(file, contents);
    if (!bad_pages) return false;
    whole = *bad_pages == 0;
    if (!whole) partly_read_.insert(name.number);
  }
  transferred_ += contents.size();
  const Result<std::vector<SegmentRecord>> records = ParseSegment(contents, owner_);
  if (!records) return Fail(records.error());
  if (whole && !IsComplete(contents, *records)) NoteDamaged(file);
  using enum FragmentIndex::Origin;
  index_.AddSegment(name.number, *records, whole ? kRecovered : kPartlyRead);
  return whole;
}

std::optional<int> SegmentFiles::ReadPageByPage(const File& file, ByteSpan contents) {
  int bad_pages = 0;
  for (std::uint64_t offset = 0; offset < contents.size(); offset += kPageBytes) {
    const ByteSpan page = contents.subspan(offset, kPageBytes);
    if (ReadFile(file, offset, page)) continue;
    if (++bad_pages > kMostBadPages) return std::nullopt;
    std::ranges::fill(page, std::byte{0});
  }
  return bad_pages;
}

void SegmentFiles::PublishUnread(bool progressing) {
  std::optional<Generation> newest;
  if (!listed_ || some_are_missing_) newest = Generation{std::numeric_limits<std::uint64_t>::max()};
  for (const SegmentName& name : unread_) newest = std::max(newest, std::optional(name.newest));
  progressing_ = progressing && !Recovered();
  index_.SetUnreadThrough(newest, progressing_);
}

void SegmentFiles::GiveUpMissing() {
  some_are_missing_ = false;
  PublishUnread(progressing_);
}

std::optional<SegmentBuilder> SegmentFiles::NewSegment() {
  const std::uint64_t room = UsableBytes(capacity_ - std::min(capacity_, used_.load()));
  // Until the directory is listed, neither its size nor the names in use are known.
  if (!listed_ || room == 0) return std::nullopt;
  return SegmentBuilder(buffer_.bytes().first(room), owner_);
}

bool SegmentFiles::Write(SegmentBuilder& segment) {
  const std::optional<SegmentNumber> number = Create(segment, true);
  if (!number) return false;
  for (const SegmentRecord& record : segment.records()) spilled_ += StoredBytes(record.length);
  index_.AddSegment(*number, segment.records(), FragmentIndex::Origin::kSpilled);
  return true;
}

// Records only move towards the start, so the new segment is laid out over the old one. One that
// does not verify stays behind, and keeps the old file until a check has dealt with it.
bool SegmentFiles::Rewrite(SegmentNumber segment) {
  const File& file = files_.at(segment);
  const ByteSpan contents = buffer_.bytes().first(UsableBytes(file.bytes));
  transferred_ += contents.size();
  const auto records =
      ReadFile(file, 0, contents).and_then([&] { return ParseSegment(contents, owner_); });
  if (!Succeeded(records)) return false;
  SegmentBuilder smaller(contents, owner_);
  for (const auto& [id, length, offset] : *records) {
    const Copies copies = index_.Find(id).copies;
    if (copies.segment != segment || copies.segment_offset() != offset) continue;
    const ByteSpan body = smaller.NextBody(length);
    if (body.empty() || body.data() > BodyOf(copies).data()) continue;
    std::memmove(body.data(), BodyOf(copies).data(), body.size());
    std::ignore = smaller.Add(id, length);
  }
  if (smaller.records().empty()) return true;
  const std::optional<SegmentNumber> number = Create(smaller, false);
  if (number) index_.AddRewrite(*number, smaller.records(), segment);
  return number.has_value();
}

std::optional<SegmentNumber> SegmentFiles::Create(SegmentBuilder& segment, bool leave_room) {
  const ByteView contents = segment.Finish();
  SegmentName name{.number = ++last_number_, .mark = mark_};
  for (const SegmentRecord& record : segment.records()) {
    name.newest = std::max(name.newest, record.id.generation);
  }
  File file{name.ToString(), contents.size()};
  used_ += file.bytes;
  transferred_ += file.bytes;

  // A write creates a deleted folder again, and so would hide the loss.
  if (!files_.empty()) LookFor(files_.rbegin()->second);
  const Instant started = loop_.Now();
  const Status room = leave_room ? CheckDiskRoom(file) : Status();
  const Status written = room.and_then([&] { return WriteFile(file); });
  // A lasting fault counts once, or a device that takes no more writes would be checked for ever.
  const bool faulty = !written && written.error().code != Code::kBackpressure;
  if (!std::exchange(write_was_faulty_, faulty) && faulty) ++signs_of_loss_;
  if (!Succeeded(written)) {
    garbage_.push_back({std::move(file), false});
    return std::nullopt;
  }
  writing_.Note(file.bytes, loop_.Now() - started);
  file.number = name.number;
  files_.emplace(name.number, std::move(file));
  return name.number;
}

Status SegmentFiles::CheckDiskRoom(const File& file) {
  return directory_.FreeBytes().and_then([&](std::uint64_t free_bytes) -> Status {
    if (free_bytes >= file.bytes + room_to_leave_) return {};
    return Fail(Code::kBackpressure,
                "cannot write {}: No space left on device, apart from {} for the ledger's copy",
                file.name, FormatSize(free_bytes));
  });
}

// The read-back is part of the write: it is neither paced nor counted as a read.
Status SegmentFiles::WriteFile(const File& file) {
  const ByteSpan contents = buffer_.bytes().first(UsableBytes(file.bytes));
  const Checksum expected = ChecksumOf(contents);
  Status written = directory_.Write(file.name, contents);
  if (written) written = ReadFile(file, 0, contents);
  if (!written || ChecksumOf(contents) == expected) return written;
  return Fail(Code::kSystem, "{} does not read back as it was written", file.name);
}

std::optional<ByteView> SegmentFiles::Read(const FragmentId& id, const ReplyPlan& plan) {
  const Copies copies = index_.Find(id).copies;
  if (!copies.held())
    absent_.TakeThoseWith(id.generation, std::bind_front(&SegmentFiles::Readmit, this));
  if (!copies.on_flash() || copies.length != plan.length) return std::nullopt;
  if (!Recall(copies, plan.blocks)) {
    // Thinner reads cost only their own pages.
    const bool keep = plan.spans_most() && index_.CouldCache(plan.length);
    const std::uint64_t before = transferred_;
    const bool fetched = Fetch(id, copies, keep ? BlockRange{0, plan.length} : plan.blocks);
    read_ += transferred_ - before;
    if (!fetched) return std::nullopt;
    if (keep) index_.Cache(copies, BodyOf(copies), ReadCache::Use::kBeingRead);
  }
  index_.NoteServed(copies, plan.data_bytes);
  return BodyOf(copies);
}

void SegmentFiles::Prefetch(const ReadAhead::Run& run) {
  const Copies& first = run.front().second;
  const Copies& last = run.back().second;
  const std::uint64_t before = transferred_;
  const std::uint64_t end = last.segment_offset() + StoredBytes(last.length);
  const Status read = ReadPages(first.segment, first.segment_offset(), end);
  // Pages that a scrub has just fetched count too, now that they are kept for a reader.
  read_ += std::max(transferred_ - before, read ? end - first.segment_offset() : 0);
  const bool delivered = Succeeded(read);
  for (const auto& [id, copies] : run) {
    if (!(delivered && Matches(id, copies, {0, copies.length}))) {
      // This may overwrite the next records in the buffer, so their readers will fetch them.
      Verify(id);
      return;
    }
    index_.Cache(copies, BodyOf(copies), ReadCache::Use::kExpected);
  }
}

std::uint32_t SegmentFiles::Verify(const FragmentId& id) {
  const Copies copies = index_.Find(id).copies;
  if (!copies.on_flash()) return 0;
  if (Fetch(id, copies, {0, copies.length})) KeepFindable(id, copies);
  return copies.length;
}

// This process finds records by its index, but the next one only by the marks.
void SegmentFiles::KeepFindable(const FragmentId& id, const Copies& copies) {
  for (int attempt = 0; attempt < kReadAttempts; ++attempt) {
    const Status read = ReadPages(copies.segment, 0, kPageBytes);
    if (Succeeded(read) && IsMarked(buffer_.bytes(), copies.segment_offset())) return;
    cache_.Clear();
  }
  NoteError(
      {Code::kDataLost, fmt::format("the start of {} is damaged", files_.at(copies.segment).name)});
  if (!copies.unreadable) ++signs_of_loss_;
  if (!Succeeded(RewriteMarks(copies))) index_.NoteFlashRead(id, copies.segment, false);
  cache_.Clear();
}

Status SegmentFiles::RewriteMarks(const Copies& copies) {
  const File& file = files_.at(copies.segment);
  const ByteSpan contents = buffer_.bytes().first(UsableBytes(file.bytes));
  transferred_ += 3 * contents.size();
  const auto read = [&] {
    return ReadFile(file, 0, contents).map([&] { return ChecksumOf(contents); });
  };
  // What was garbled on its way in must not replace what is sound on the device.
  if (const Result<Checksum> first = read(); !first || first != read().value_or(~*first)) {
    return Fail(Code::kSystem, "{} cannot be read twice alike", file.name);
  }
  return MendMarks(contents, owner_, copies.segment_offset()).and_then([&] {
    return WriteFile(file);
  });
}

bool SegmentFiles::Recall(const Copies& copies, BlockRange range) {
  const auto copy_out = [&](const Spans& body) {
    const auto copy = [&](std::uint64_t offset, std::uint64_t bytes) {
      CopyOut(Slice(body, offset, bytes), BodyOf(copies).subspan(offset, bytes));
    };
    copy(range.begin, range.bytes());
    copy(range.SumsOffset(copies.length), ChecksumBytes(range.bytes()));
    return true;
  };
  if (!index_.LookAtCached(copies, copy_out)) return false;
  if (BlocksMatch(BodyOf(copies), copies.length, range)) return true;
  index_.Uncache(copies.segment);
  return false;
}

// A reader asks once and then turns to parity, so the attempts that condemn a copy are made here.
bool SegmentFiles::Fetch(const FragmentId& id, const Copies& copies, BlockRange range) {
  int proofs = 0;
  for (int attempt = 0; attempt < kReadAttempts; ++attempt) {
    const Status fetched = TryFetch(id, copies, range);
    if (Succeeded(fetched)) {
      if (copies.unreadable) index_.NoteFlashRead(id, copies.segment, true);
      return true;
    }
    if (fetched.error().code == Code::kDataLost) ++proofs;
    cache_.Clear();
  }
  if (proofs >= 2) {
    ++signs_of_loss_;
    unfilled_.erase(files_.at(copies.segment).name);  // A new copy of the file may have begun.
    NoteDamaged(files_.at(copies.segment));
    index_.DiscardFromFlash(id, copies.segment);
  } else if (!copies.unreadable) {
    ++signs_of_loss_;
    index_.NoteFlashRead(id, copies.segment, false);
  }
  return false;
}

Status SegmentFiles::TryFetch(const FragmentId& id, const Copies& copies, BlockRange range) {
  if (Status read = ReadRecord(copies, range); !read) return read;
  if (Matches(id, copies, range)) return {};
  return Fail(Code::kDataLost, "a record in {} fails its checksums",
              files_.at(copies.segment).name);
}

bool SegmentFiles::Matches(const FragmentId& id, const Copies& copies, BlockRange range) const {
  const RecordHeader expected{.owner = owner_, .id = id, .length = copies.length};
  return ParseHeader(buffer_.bytes().subspan(copies.segment_offset())) == expected &&
         BlocksMatch(BodyOf(copies), copies.length, range);
}

ByteSpan SegmentFiles::BodyOf(const Copies& copies) const {
  return buffer_.bytes().subspan(copies.segment_offset() + kRecordHeaderBytes,
                                 BodyBytes(copies.length));
}

// Reads the header, the blocks and their checksums, joining parts whose pages touch.
Status SegmentFiles::ReadRecord(const Copies& copies, BlockRange range) {
  std::uint64_t begin = copies.segment_offset();
  const std::uint64_t body = begin + kRecordHeaderBytes;
  std::uint64_t end = body;
  for (const auto& [offset, bytes] :
       {std::pair<std::uint64_t, std::uint64_t>{body + range.begin, range.bytes()},
        {body + range.SumsOffset(copies.length), ChecksumBytes(range.bytes())}}) {
    if (offset / kPageBytes > DivideUp(end, kPageBytes)) {
      if (Status read = ReadPages(copies.segment, begin, end); !read) return read;
      begin = offset;
    }
    end = offset + bytes;
  }
  return ReadPages(copies.segment, begin, end);
}

// Each page lands in the buffer at its offset in the file.
Status SegmentFiles::ReadPages(SegmentNumber segment, std::uint64_t begin, std::uint64_t end) {
  const auto pages = [this](std::uint64_t first, std::uint64_t count) {
    return buffer_.bytes().subspan(first * kPageBytes, count * kPageBytes);
  };
  // Cached pages are all copied first, because caching the others may push them out.
  std::vector<Extent> missing;
  for (auto page = static_cast<std::uint32_t>(begin / kPageBytes); page * kPageBytes < end;
       ++page) {
    if (const ByteView cached = cache_.Find({segment, page}); !cached.empty()) {
      std::ranges::copy(cached, pages(page, 1).begin());
    } else if (!missing.empty() && missing.back().end() == page) {
      ++missing.back().count;
    } else {
      missing.push_back({page, 1});
    }
  }
  for (const Extent run : missing) {
    const ByteSpan into = pages(run.first, run.count);
    const Status read = ReadFile(files_.at(segment), run.first * kPageBytes, into);
    if (!read) return read;
    transferred_ += into.size();
    // Of a long run, only the last page may be wanted again, by the next record.
    const std::uint32_t kept = into.size() > kCacheBytes / 4 ? 1 : run.count;
    for (std::uint32_t page = run.end() - kept; page < run.end(); ++page) {
      cache_.Insert({segment, page}, pages(page, 1));
    }
  }
  return {};
}

Status SegmentFiles::ReadFile(const File& file, std::uint64_t offset, ByteSpan into) {
  const Instant started = loop_.Now();
  Status read = directory_.Read(file.name, offset, into);
  if (read && !into.empty()) reading_.Note(into.size(), loop_.Now() - started);
  if (read || read.error().code != Code::kDataLost) return read;
  // A file that stays short counts once, or the device would be checked for ever.
  if (short_or_gone_.insert(file.name).second) ++signs_of_loss_;
  const Status opened = into.empty() ? read : directory_.Read(file.name, 0, {});
  // One that opens and is whole has come back between the two reads.
  const bool vanished = opened ? IsWhole(file) : opened.error().code == Code::kDataLost;
  if (vanished && file.number != 0) {
    absent_.Add(file);
    unfilled_.erase(file.name);
    damaged_.erase(file.name);
  }
  return read;
}

void SegmentFiles::NoteDamaged(const File& file) {
  if (absent_.Has(file)) return;
  absent_.Add(file);
  damaged_[file.name] = {file, loop_.Now(), loop_.Now() + kFirstLookAtDamage};
}

void SegmentFiles::RemoveDamaged(std::uint64_t first_so_many) {
  std::erase_if(damaged_, [&](const auto& entry) {
    const auto& [file, since, look_at, number] = entry.second;
    if (!number || *number > first_so_many) return false;
    absent_.Remove(file);
    unfilled_.erase(file.name);
    used_ += file.bytes;
    garbage_.push_back({file, false});
    return true;
  });
}

bool SegmentFiles::IsWhole(const File& file) {
  return directory_
      .Read(file.name, UsableBytes(file.bytes) - std::min(UsableBytes(file.bytes), kPageBytes),
            last_page_.bytes())
      .has_value();
}

void SegmentFiles::LookForAbsent() {
  absent_.TakeInTurn(std::bind_front(&SegmentFiles::Readmit, this));
}

std::uint64_t SegmentFiles::SoundBytesOf(const File& file) {
  const ByteSpan contents = buffer_.bytes().first(UsableBytes(file.bytes));
  transferred_ += contents.size();
  const auto records = directory_.Read(file.name, 0, contents).and_then([&] {
    return ParseSegment(contents, owner_);
  });
  std::uint64_t sound = 0;
  if (records) {
    for (const SegmentRecord& record : *records) sound += StoredBytes(record.length);
  }
  return sound;
}

// A copy may give a file its full length before its bytes, and nothing tells that from damage. So
// the sound records serve at once, but the file counts as absent while any is not.
bool SegmentFiles::Readmit(const File& file) {
  constexpr Duration kLongestPause = 1min;
  const Instant now = loop_.Now();
  if (const auto found = damaged_.find(file.name); found != damaged_.end()) {
    Damaged& damaged = found->second;
    if (now < damaged.look_at) return false;
    damaged.look_at = now + (now - damaged.since);
  }
  if (!IsWhole(file)) {
    unfilled_.erase(file.name);
    return false;
  }
  Unfilled& seen = unfilled_.try_emplace(file.name, Unfilled{now, now}).first->second;
  if (now < seen.look_at) return false;
  const std::uint64_t sound = SoundBytesOf(file);
  const bool filled = sound > 0 && SegmentBytesFor(sound) >= UsableBytes(file.bytes);
  if (sound > 0 && sound != seen.taken_bytes) {
    if (!QueueUnread(file)) return false;
    seen.taken_bytes = sound;
  }
  if (filled) {
    unfilled_.erase(file.name);
    damaged_.erase(file.name);
  } else {
    seen.look_at = now + std::min(kLongestPause, (now - seen.since) / 4);
  }
  return filled;
}

bool SegmentFiles::QueueUnread(const File& file) {
  CollectDeadSegments();
  if (files_.contains(file.number)) {
    if (!index_.HoldSegment(file.number)) return false;  // It has just died, or is yet to be read.
  } else {
    files_.emplace(file.number, file);
    used_ += file.bytes;
  }
  short_or_gone_.erase(file.name);
  if (const auto damaged = damaged_.find(file.name); damaged != damaged_.end())
    damaged->second.number.reset();
  SegmentName name = SegmentName::Parse(file.name).value();
  name.number = file.number;
  unread_.push_back(name);
  index_.ExpectUnread(name.newest);
  return true;
}

void SegmentFiles::LookFor(const File& file) { std::ignore = ReadFile(file, 0, {}); }

void SegmentFiles::CallRoll() {
  constexpr std::size_t kMostFilesInRoll = 256;
  constexpr Duration kLongestRoll = 2ms;
  const Instant end = loop_.Now() + kLongestRoll;
  for (std::size_t left = std::min(files_.size(), kMostFilesInRoll); left > 0; --left) {
    auto next = files_.upper_bound(last_called_);
    if (next == files_.end()) next = files_.begin();
    last_called_ = next->first;
    LookFor(next->second);
    if (loop_.Now() >= end) return;
  }
}

bool SegmentFiles::HasGarbage() {
  CollectDeadSegments();
  return !garbage_.empty();
}

void SegmentFiles::CollectDeadSegments() {
  for (const SegmentNumber dead : index_.TakeDeadSegments()) {
    index_.Uncache(dead);
    File file = std::move(files_.extract(dead).mapped());
    const auto damaged = damaged_.find(file.name);
    if (damaged != damaged_.end()) damaged->second.number = ++damaged_files_;
    if (damaged != damaged_.end() || absent_.Has(file)) {
      used_ -= file.bytes;
      short_or_gone_.erase(file.name);
    } else {
      garbage_.push_back({std::move(file)});
    }
  }
}

bool SegmentFiles::RemoveGarbage() {
  auto [file, expected] = std::move(garbage_.front());
  garbage_.pop_front();
  if (expected) LookFor(file);
  if (!absent_.Has(file) && !Succeeded(directory_.Remove(file.name))) {
    garbage_.push_back({std::move(file), false});
    return false;
  }
  used_ -= file.bytes;
  short_or_gone_.erase(file.name);
  return true;
}

void SegmentFiles::AddUsage(NodeUsage& usage) const {
  usage.flash_used = used_;
  usage.flash_capacity = capacity_;
  usage.spilled_bytes = spilled_;
  usage.flash_read_bytes = read_;
  usage.flash_errors = errors_;
}

std::optional<FlashSpeed> SegmentFiles::speed() const {
  if (writing_.bytes_per_s() == 0) return std::nullopt;
  return FlashSpeed{reading_.bytes_per_s(), writing_.bytes_per_s()};
}

std::optional<Error> SegmentFiles::TakeError() {
  const std::scoped_lock lock(error_mutex_);
  return std::exchange(last_error_, std::nullopt);
}

void SegmentFiles::NoteError(const Error& error) {
  ++errors_;
  const std::scoped_lock lock(error_mutex_);
  last_error_ = error;
}

}  // namespace sluice::store
