#include "store/flash/segment.h"

#include <algorithm>
#include <charconv>
#include <climits>

namespace sluice::store {
namespace {

constexpr std::string_view kNamePrefix = "segment-";
constexpr std::uint64_t kMarkBytes = kMaxSegmentBytes / kArenaGranuleBytes / CHAR_BIT;
constexpr std::uint64_t kFirstRecord = RoundUp(kRecordHeaderBytes + kMarkBytes, kArenaGranuleBytes);
static_assert(kFirstRecord + 2 * StoredBytes(kMaxFragmentBytes) <= kMaxSegmentBytes);
static_assert(kFirstRecord < io::kDirectAlignment);

// Takes it, and the dash after it, off the front of `text`. 0 if there is none.
template <class Number>
Number TakeNumber(std::string_view& text, int base) {
  Number number = 0;
  const char* const end = std::from_chars(text.begin(), text.end(), number, base).ptr;
  text.remove_prefix(std::min<std::size_t>(end - text.begin() + 1, text.size()));
  return number;
}

}  // namespace

std::string SegmentName::ToString() const {
  return fmt::format("{}{}-{}{}", kNamePrefix, number, static_cast<std::uint64_t>(newest),
                     mark == 0 ? "" : fmt::format("-{:016x}", mark));
}

std::optional<SegmentName> SegmentName::Parse(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  std::string_view rest = name.substr(kNamePrefix.size());
  const SegmentName parsed{TakeNumber<SegmentNumber>(rest, 10),
                           Generation{TakeNumber<std::uint64_t>(rest, 10)},
                           TakeNumber<std::uint64_t>(rest, 16)};
  if (parsed.number == 0 || parsed.ToString() != name) return std::nullopt;
  return parsed;
}

bool SegmentName::Resembles(std::string_view name) {
  return name.find(kNamePrefix) != std::string_view::npos;
}

std::uint64_t SegmentBytesFor(std::uint64_t record_bytes) {
  return RoundUp(kFirstRecord + record_bytes, io::kDirectAlignment);
}

SegmentBuilder::SegmentBuilder(ByteSpan buffer, std::uint64_t owner)
    : buffer_(buffer), owner_(owner), end_(kFirstRecord) {
  std::ranges::fill(buffer_.first(kFirstRecord), std::byte{0});
  WriteLabel(owner_, buffer_);
}

ByteSpan SegmentBuilder::NextBody(std::uint32_t length) const {
  if (end_ + StoredBytes(length) > buffer_.size()) return {};
  return buffer_.subspan(end_ + kRecordHeaderBytes, BodyBytes(length));
}

bool SegmentBuilder::Add(const FragmentId& id, std::uint32_t length) {
  if (!BlocksMatch(NextBody(length), length, {0, length})) return false;
  const ByteSpan record = buffer_.subspan(end_, StoredBytes(length));
  WriteHeader({.owner = owner_, .id = id, .length = length}, record);
  std::ranges::fill(record.subspan(kRecordHeaderBytes + BodyBytes(length)), std::byte{0});
  Marks(buffer_.subspan(kRecordHeaderBytes, kMarkBytes)).Set(end_ / kArenaGranuleBytes);
  records_.push_back({id, length, static_cast<std::uint32_t>(end_)});
  end_ += record.size();
  return true;
}

ByteView SegmentBuilder::Finish() {
  const ByteSpan file = buffer_.first(RoundUp(end_, io::kDirectAlignment));
  std::ranges::fill(file.subspan(end_), std::byte{0});
  return file;
}

Result<std::vector<SegmentRecord>> ParseSegment(ByteView file, std::uint64_t owner) {
  if (Status known = CheckLabel(file); !known) return Fail(known.error());
  std::vector<SegmentRecord> records;
  if (file.size() < kFirstRecord) return records;

  const ByteView stored_marks = file.subspan(kRecordHeaderBytes, kMarkBytes);
  Bytes bits(stored_marks.begin(), stored_marks.end());
  Marks marks(bits);
  // The marks have no checksum, so the first record, and each after a sound one, are found without.
  marks.Set(kFirstRecord / kArenaGranuleBytes);
  for (auto mark = marks.Next(0); mark; mark = marks.Next(*mark + 1)) {
    const std::uint64_t offset = *mark * kArenaGranuleBytes;
    if (offset >= file.size()) break;
    const std::optional<RecordHeader> header = ParseRecord(file.subspan(offset));
    if (header && header->owner == owner && !header->scattered) {
      records.push_back({header->id, header->length, static_cast<std::uint32_t>(offset)});
      const std::uint64_t next = offset + StoredBytes(header->length);
      if (next < std::min<std::uint64_t>(file.size(), kMaxSegmentBytes)) {
        marks.Set(next / kArenaGranuleBytes);
      }
    }
  }
  return records;
}

bool IsComplete(ByteView file, std::span<const SegmentRecord> records) {
  std::uint64_t sound = 0;
  for (const SegmentRecord& record : records) sound += StoredBytes(record.length);
  if (records.empty() || SegmentBytesFor(sound) < file.size()) return false;
  const ByteView stored_marks = file.subspan(kRecordHeaderBytes, kMarkBytes);
  Bytes bits(stored_marks.begin(), stored_marks.end());
  return !Marks(bits).Next(records.back().offset / kArenaGranuleBytes + 1);
}

bool IsMarked(ByteView file, std::uint64_t offset) {
  const ByteView stored_marks = file.subspan(kRecordHeaderBytes, kMarkBytes);
  Bytes bits(stored_marks.begin(), stored_marks.end());
  return Marks(bits).Next(offset / kArenaGranuleBytes) == offset / kArenaGranuleBytes;
}

Status MendMarks(ByteSpan file, std::uint64_t owner, std::uint64_t offset) {
  const ByteSpan bits = file.subspan(kRecordHeaderBytes, kMarkBytes);
  Marks(bits).Set(offset / kArenaGranuleBytes);
  return ParseSegment(file, owner).and_then([&](const auto& records) -> Status {
    std::ranges::fill(file.first(kFirstRecord), std::byte{0});
    WriteLabel(owner, file);
    for (const SegmentRecord& record : records) Marks(bits).Set(record.offset / kArenaGranuleBytes);
    if (IsMarked(file, offset)) return {};
    return Fail(Code::kSystem, "a record of a spill file no longer verifies");
  });
}

}  // namespace sluice::store
