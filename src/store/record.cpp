#include "store/record.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <climits>
#include <cstring>

namespace sluice::store {
namespace {

constexpr std::uint32_t kMagic = 0x52434C53;  // "SLCR"
constexpr std::uint16_t kScatteredFlag = 1;

// Every version keeps the magic, the version and the checksum where they are.
struct StoredHeader {
  std::uint32_t magic = kMagic;
  std::uint16_t version = kFormatVersion;
  std::uint16_t flags = 0;
  std::uint64_t owner = 0;
  Generation generation{};
  PutId put{};
  std::uint32_t index = 0;
  std::uint32_t length = 0;
  std::array<std::uint64_t, 2> reserved{};
  Checksum checksum = 0;
};
static_assert(sizeof(StoredHeader) == kRecordHeaderBytes);

Checksum HeaderChecksum(const StoredHeader& stored) {
  return ChecksumOf(std::as_bytes(std::span(&stored, 1)).first(offsetof(StoredHeader, checksum)));
}

std::optional<StoredHeader> Load(ByteView bytes) {
  StoredHeader stored;
  if (bytes.size() < sizeof stored) return std::nullopt;
  std::memcpy(&stored, bytes.data(), sizeof stored);
  if (stored.magic != kMagic || stored.checksum != HeaderChecksum(stored)) return std::nullopt;
  return stored;
}

std::byte Bit(std::uint64_t granule) { return std::byte{1} << (granule % CHAR_BIT); }

// A killed process loses no store that it executed, so only the compiler needs restraining.
void StoreInOrder(std::byte& place, std::byte value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  place = value;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace

void WriteHeader(const RecordHeader& header, ByteSpan record) {
  Check(record.size() >= kRecordHeaderBytes, "a header fits its record");
  StoredHeader stored{.flags = header.scattered ? kScatteredFlag : std::uint16_t{0},
                      .owner = header.owner,
                      .generation = header.id.generation,
                      .put = header.id.put,
                      .index = header.id.index,
                      .length = header.length};
  stored.checksum = HeaderChecksum(stored);
  std::memcpy(record.data(), &stored, sizeof stored);
}

std::optional<RecordHeader> ParseHeader(ByteView record) {
  const std::optional<StoredHeader> stored = Load(record);
  if (!stored || stored->version != kFormatVersion || !IsFragmentLength(stored->length)) {
    return std::nullopt;
  }
  return RecordHeader{.owner = stored->owner,
                      .id = {stored->generation, stored->put, stored->index},
                      .length = stored->length,
                      .scattered = (stored->flags & kScatteredFlag) != 0};
}

std::optional<RecordHeader> ParseRecord(ByteView bytes) {
  const std::optional<RecordHeader> header = ParseHeader(bytes);
  if (!header || bytes.size() < StoredBytes(header->length) ||
      !BlocksMatch(bytes.subspan(kRecordHeaderBytes), header->length, {0, header->length})) {
    return std::nullopt;
  }
  return header;
}

Status CheckLabel(ByteView bytes) {
  const std::optional<StoredHeader> stored = Load(bytes);
  if (!stored || stored->version <= kFormatVersion) return {};
  return Fail(Code::kDenied, "the stored data has format {}, but this release reads only format {}",
              stored->version, kFormatVersion);
}

void WriteLabel(std::uint64_t owner, ByteSpan bytes) { WriteHeader({.owner = owner}, bytes); }

bool BlocksMatch(ByteView body, std::uint32_t length, BlockRange range) {
  return ChecksumsMatch(body.subspan(range.begin, range.bytes()),
                        body.subspan(range.SumsOffset(length), ChecksumBytes(range.bytes())));
}

void Marks::Set(std::uint64_t granule) {
  std::byte& bits = bits_[granule / CHAR_BIT];
  StoreInOrder(bits, bits | Bit(granule));
}

void Marks::Clear(std::uint64_t granule) {
  std::byte& bits = bits_[granule / CHAR_BIT];
  StoreInOrder(bits, bits & ~Bit(granule));
}

Marks Marks::Before(std::uint64_t granule) const {
  return Marks(bits_.first(DivideUp(granule, CHAR_BIT)));
}

std::optional<std::uint64_t> Marks::Next(std::uint64_t granule) const {
  while (granule / CHAR_BIT < bits_.size()) {
    const ByteView bytes = bits_.subspan(granule / CHAR_BIT);
    const auto rest = std::to_integer<unsigned>(bytes.front() >> (granule % CHAR_BIT));
    if (rest != 0) return granule + std::countr_zero(rest);
    constexpr std::array<std::byte, 8> kNone{};
    const bool skips =
        bytes.size() >= kNone.size() && std::memcmp(bytes.data(), kNone.data(), kNone.size()) == 0;
    granule = (granule / CHAR_BIT + (skips ? kNone.size() : 1)) * CHAR_BIT;
  }
  return std::nullopt;
}

}  // namespace sluice::store
