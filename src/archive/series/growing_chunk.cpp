#include "archive/series/growing_chunk.h"

#include <blosc.h>

#include <algorithm>

#include "archive/compression.h"
#include "archive/fence.h"
#include "archive/files.h"
#include "archive/storage.h"
#include "dataset/frames.h"
#include "packing/unaligned.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

constexpr std::size_t kChunkBytes = 32 * kMiB;
// The table then lies in the file's first page.
constexpr std::size_t kMostRows = 1000;
// Smaller rows are gathered in memory, so that few files are open at once.
constexpr std::size_t kLargeRow = 256 * kKiB;
// Of a Table: the words of the header, and the one that has the frame's length.
constexpr std::size_t kHeaderWords = kFrameHeaderBytes / sizeof(std::uint32_t);
constexpr std::size_t kLengthWord = 3;
constexpr std::size_t kFlagsByte = 2;
constexpr unsigned kNotSplit = 0x10;
constexpr unsigned kFrameFlags = BLOSC_DOSHUFFLE | kNotSplit | BLOSC_ZSTD_FORMAT << 5U;
static_assert(kFrameFlags == dataset::kGrowingFlags);

// A block is its length, and then its bytes. One that is as long as its values is only shuffled.
void AppendBlock(ByteView values, std::size_t element, Bytes& blocks) {
  const ByteView frame = Compress(values, element, Compressor::kZstd, values.size());
  const auto flags = std::to_integer<unsigned>(frame[kFlagsByte]);
  if ((flags & BLOSC_MEMCPYED) == 0) {
    std::array<std::size_t, 3> sizes{};
    blosc_cbuffer_sizes(frame.data(), sizes.data(), &sizes[1], &sizes[2]);
    Check(flags == kFrameFlags && sizes[2] == values.size(), "Blosc makes one whole block");
    const ByteView block = frame.subspan(kFrameHeaderBytes + sizeof(std::uint32_t));
    return void(blocks.insert(blocks.end(), block.begin(), block.end()));
  }
  const auto length = static_cast<std::uint32_t>(values.size());
  blocks.resize(blocks.size() + sizeof length + length);
  const ByteSpan shuffled = ByteSpan(blocks).last(length);
  std::memcpy(shuffled.data() - sizeof length, &length, sizeof length);
  auto next = shuffled.begin();
  for (std::size_t place = 0; place < element; ++place) {
    for (std::size_t at = place; at < length; at += element) *next++ = values[at];
  }
}

void AppendCheckedBlock(ByteView values, std::size_t element, Bytes& blocks) {
  const std::size_t start = blocks.size();
  AppendBlock(values, element, blocks);
  std::ranges::copy(FillValue(dataset::TrailerOf(ByteView(blocks).subspan(start))),
                    std::back_inserter(blocks));
}

// `blocks` are the frame's bytes from `origin` on.
bool IsSoundBlock(ByteView blocks, std::size_t origin, std::size_t start) {
  if (start < origin || start - origin + sizeof(std::uint32_t) > blocks.size()) return false;
  const ByteView rest = blocks.subspan(start - origin);
  const std::size_t length = sizeof(std::uint32_t) + packing::Load<std::uint32_t>(rest.data());
  if (length + sizeof(std::uint64_t) > rest.size()) return length <= rest.size();
  const auto trailer = packing::Load<std::uint64_t>(&rest[length]);
  return static_cast<std::uint32_t>(trailer) != dataset::kChecksumTag ||
         trailer == dataset::TrailerOf(rest.first(length));
}

// A block should fit in a core's cache, but must divide the row.
std::size_t BlocksIn(std::size_t row_bytes, std::size_t element_bytes) {
  const std::size_t enough = DivideUp(row_bytes, kMiB);
  for (std::size_t blocks = enough; blocks <= 4 * enough; ++blocks) {
    if (row_bytes % (blocks * element_bytes) == 0) return blocks;
  }
  return 1;
}

bool IsAbsentChunk(const std::filesystem::path& path) {
  return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;
}

}  // namespace

ChunkForm::ChunkForm(std::size_t row, std::size_t element, ByteView fill, bool fill_is_late)
    : row_bytes(row),
      element_bytes(element),
      rows(RowsFor(row)),
      row_blocks(BlocksIn(row, element)),
      has_fill(!fill.empty()),
      shares_filler(!fill_is_late) {
  Bytes missing(row / row_blocks);
  FillWith(fill, missing);
  AppendBlock(missing, element, filler);
}

std::size_t ChunkForm::RowsFor(std::size_t row_bytes) {
  return std::clamp<std::size_t>(kChunkBytes / row_bytes, 1, kMostRows);
}

// A write that was cut off may have left bytes after the frame.
Result<Bytes> ReadChunk(const std::filesystem::path& path) {
  if (IsAbsentChunk(path)) return Bytes();
  return LoadAll(path).and_then([&](const Bytes& file) -> Result<Bytes> {
    std::array<std::uint32_t, kHeaderWords> header{};
    if (file.size() >= sizeof header) std::memcpy(header.data(), file.data(), sizeof header);
    Bytes rows(std::min<std::size_t>(header[1], kChunkBytes));
    const std::size_t length = std::min<std::size_t>(header[kLengthWord], file.size());
    if (Decompress(ByteView(file).first(length), rows)) return rows;
    return Fail(Damaged(path, "it is not a chunk that `sluice archive` wrote"));
  });
}

Status EnsureChunk(const std::filesystem::path& path, ChunkForm form) {
  if (!IsAbsentChunk(path)) return {};
  form.has_fill = false;
  ChunkTail nothing(path, form, 0);
  return ChunkTail::Write({&nothing, 1});
}

Status ChunkTail::Add(ByteView row) {
  Check(!IsFull() && (row.empty() || row.size() == form_->row_bytes), "a row fits its chunk");
  if (row.empty()) {
    for (std::size_t block = 0; block < form_->row_blocks; ++block) {
      std::optional<std::uint32_t>& start = starts_.emplace_back();
      if (form_->shares_filler) continue;
      start = written_ + blocks_.size();
      blocks_.insert(blocks_.end(), form_->filler.begin(), form_->filler.end());
    }
    return {};
  }
  const std::size_t block_bytes = row.size() / form_->row_blocks;
  for (std::size_t at = 0; at < row.size(); at += block_bytes) {
    starts_.emplace_back(written_ + blocks_.size());
    AppendCheckedBlock(row.subspan(at, block_bytes), form_->element_bytes, blocks_);
    if (row.size() < kLargeRow) continue;
    if (Status written = WriteBlocks(); !written) return written;
  }
  if (file_) ::sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return {};
}

Status ChunkTail::Write(std::span<ChunkTail> tails) {
  constexpr std::size_t kMostOpen = 8;
  for (std::size_t at = 0; at < tails.size(); at += kMostOpen) {
    for (const auto move : {&ChunkTail::WriteRows, &ChunkTail::PointToRows, &ChunkTail::Settle}) {
      for (ChunkTail& tail : tails.subspan(at, std::min(kMostOpen, tails.size() - at))) {
        if (Status moved = (tail.*move)(); !moved) return moved;
      }
    }
  }
  return {};
}

ChunkTail::Table ChunkTail::EmptyTable() const {
  const std::size_t words = kHeaderWords + form_->rows * form_->row_blocks;
  const std::uint32_t filler_at = words * sizeof(std::uint32_t);
  Table table(words, filler_at);
  table[0] = BLOSC_VERSION_FORMAT | BLOSC_ZSTD_VERSION_FORMAT << 8U | kFrameFlags << 16U |
             form_->element_bytes << 24U;
  table[1] = form_->rows * form_->row_bytes;
  table[2] = form_->row_bytes / form_->row_blocks;
  table[kLengthWord] = filler_at + form_->filler.size();
  return table;
}

Status ChunkTail::Open() {
  const Table empty = table_ = EmptyTable();
  const std::uint32_t filler_at = empty.back();
  io::Descriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
  if (!file && errno == ENOENT) {
    if (!blocks_.empty() || !form_->has_fill) return OpenDraft(form_->filler);
    return is_own_ ? Status() : Remove(DraftOf(path_));
  }
  if (!file) return Outcome(false);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  if (!ReadAt(file.get(), as_writable_bytes(std::span(table_)), 0)) return Outcome(false);
  if (!std::equal(empty.begin(), empty.begin() + kLengthWord, table_.begin())) {
    return Fail(Damaged(path_, "it is not a chunk that `sluice archive` wrote"));
  }
  // Rows that were taken back, or never counted. A reader may be using them, so the file stays.
  std::optional<std::uint32_t> stale_from;
  for (std::uint32_t& start : std::span(table_).subspan(kHeaderWords + first_block_)) {
    if (start > filler_at) stale_from = std::min(stale_from.value_or(start), start);
    start = filler_at;
  }
  if (is_own_ && !stale_from) {
    return blocks_.empty() ? Status() : Fence::Check().map([&] { file_ = std::move(file); });
  }
  const std::uint32_t end = stale_from.value_or(table_[kLengthWord]);
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  Bytes earlier(std::max<off_t>(std::min<off_t>(end, size) - filler_at, 0));
  if (!ReadAt(file.get(), earlier, filler_at)) return Outcome(false);
  for (const std::uint32_t start : std::span(table_).subspan(kHeaderWords, first_block_)) {
    if (IsSoundBlock(earlier, filler_at, start)) continue;
    return Fail(Damaged(path_,
                        "a row's checksum is wrong. Put a sound copy back, or go on in another "
                        "folder with --take-over"));
  }
  return OpenDraft(earlier);
}

Status ChunkTail::OpenDraft(ByteView earlier_blocks) {
  const std::size_t table_bytes = std::span(table_).size_bytes();
  table_[kLengthWord] = table_bytes + earlier_blocks.size();
  if (Status cleared = Remove(DraftOf(path_)); !cleared) return cleared;
  io::Descriptor draft(
      ::open(DraftOf(path_).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (Status may = draft ? Fence::Check() : Outcome(false); !may) return may;
  is_draft_ = true;
  file_ = std::move(draft);
  return Outcome(WriteAt(file_.get(), earlier_blocks, table_bytes));
}

Status ChunkTail::WriteBlocks() {
  Status status = table_.empty() ? Open() : Status();
  if (status) status = Outcome(WriteAt(file_.get(), blocks_, table_[kLengthWord] + written_));
  // On a full disk, it leaves the frame just as long as that says.
  if (!status && file_) std::ignore = ::ftruncate(file_.get(), table_[kLengthWord]);
  written_ += blocks_.size();
  blocks_.clear();
  return status;
}

// The frame's length grows before its table, so that no reader sees a block that lies beyond it.
Status ChunkTail::WriteRows() {
  if (Status written = WriteBlocks(); !written || !file_) return written;
  auto entry = table_.begin() + static_cast<std::ptrdiff_t>(kHeaderWords + first_block_);
  for (const std::optional<std::uint32_t>& start : starts_) {
    if (start) *entry = table_[kLengthWord] + *start;
    ++entry;
  }
  table_[kLengthWord] += written_;
  const std::span words = std::span(table_).first(is_draft_ ? table_.size() : kHeaderWords);
  const int file = file_.get();
  return Outcome(::ftruncate(file, table_[kLengthWord]) == 0 && WriteAt(file, as_bytes(words), 0))
      .map([&] { ::sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE); });
}

Status ChunkTail::PointToRows() {
  if (!file_) return {};
  if (::fdatasync(file_.get()) != 0) return Outcome(false);
  if (is_draft_) {
    return Fence::Check().and_then(
        [&] { return Outcome(::rename(DraftOf(path_).c_str(), path_.c_str()) == 0); });
  }
  return Outcome(WriteAt(file_.get(), as_bytes(std::span(table_)), 0)).map([&] {
    ::sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  });
}

Status ChunkTail::Settle() {
  const io::Descriptor file = std::move(file_);
  if (!file) return {};
  // The host's memory may be a node's. Only the table's page is needed again.
  ::posix_fadvise(file.get(), 1, table_[kLengthWord] - 2, POSIX_FADV_DONTNEED);
  return is_draft_ ? SyncFolder(path_.parent_path()) : Outcome(::fdatasync(file.get()) == 0);
}

Status ChunkTail::Outcome(bool succeeded) const {
  if (succeeded) return {};
  const Error error = wire::FileError("write", path_, errno);
  if (is_draft_) ::unlink(DraftOf(path_).c_str());
  return Fail(error);
}

Result<bool> RevealChunk(const std::filesystem::path& path) {
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0666));
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0 || (size == 0 && ::unlink(path.c_str()) != 0)) {
    return Fail(wire::FileError("open", path, errno));
  }
  return size > 0;
}

}  // namespace sluice::archive
