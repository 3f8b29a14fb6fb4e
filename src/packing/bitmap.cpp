#include "packing/bitmap.h"

#include <algorithm>
#include <bit>

namespace sluice::packing {
namespace {

constexpr std::uint64_t kEachByte = 0x0101010101010101;

// A 1 in each byte that is not 0.
std::uint64_t UsedBytes(std::uint64_t word) {
  constexpr std::uint64_t kLow = 0x7F * kEachByte;
  return (((word & kLow) + kLow) | word) >> 7U & kEachByte;
}

// A bit for each byte of a bitmap, in whole words.
using UsedFlags = std::array<std::byte, kMaxSectionValues / 64>;

// First which bytes are not 0, in the same form, and then those bytes.
std::byte* WriteSparse(const std::byte* words, std::size_t count, std::byte* out) {
  UsedFlags used{};
  for (std::size_t word = 0; word < count; ++word) {
    used[word] =
        std::byte(UsedBytes(Load<std::uint64_t>(words + 8 * word)) * 0x0102040810204080 >> 56U);
  }
  out = count == 1 ? std::copy_n(used.data(), 1, out)
                   : WriteSparse(used.data(), DivideUp(count, 8), out);
  for (std::size_t word = 0; word < count; word += 8) {
    for (auto left = Load<std::uint64_t>(&used[word]); left != 0; left &= left - 1) {
      *out++ = words[8 * word + std::countr_zero(left)];
    }
  }
  return out;
}

bool TakeByte(ByteView& in, std::byte& byte) {
  if (in.empty()) return false;
  byte = in.front();
  in = in.subspan(1);
  return true;
}

bool ReadSparse(std::byte* words, std::size_t count, ByteView& in) {
  UsedFlags used{};
  if (!(count == 1 ? TakeByte(in, used[0]) : ReadSparse(used.data(), DivideUp(count, 8), in)))
    return false;
  std::fill_n(words, 8 * count, std::byte{});
  for (std::size_t word = 0; word < count; word += 8) {
    for (auto left = Load<std::uint64_t>(&used[word]); left != 0; left &= left - 1) {
      const std::size_t at = 8 * word + std::countr_zero(left);
      if (at >= 8 * count || !TakeByte(in, words[at])) return false;
    }
  }
  return true;
}

}  // namespace

std::size_t Bitmap::CountSet(std::size_t count) const {
  std::size_t set = 0;
  for (std::size_t word = 0; word < DivideUp(count, 64); ++word) set += std::popcount(Word(word));
  return set;
}

void Bitmap::Trim(std::size_t count) {
  SetWord(count / 64, count % 64 == 0 ? 0 : Word(count / 64) & ~(~0ULL << count % 64));
}

void Bitmap::SetAll(std::size_t count) {
  for (std::size_t word = 0; word < DivideUp(count, 64); ++word) SetWord(word, ~0ULL);
  Trim(count);
}

void Bitmap::Invert(std::size_t count) {
  for (std::size_t word = 0; word < DivideUp(count, 64); ++word) SetWord(word, ~Word(word));
  Trim(count);
}

void Bitmap::Remove(const Bitmap& other, std::size_t count) {
  for (std::size_t word = 0; word < DivideUp(count, 64); ++word)
    SetWord(word, Word(word) & ~other.Word(word));
}

std::uint64_t Bitmap::Before(std::size_t word, std::size_t lag) const {
  const std::size_t back = lag / 64;
  const std::uint64_t nearer = back > 0 && word >= back ? Word(word - back) : 0;
  const std::uint64_t further = word > back ? Word(word - back - 1) : 0;
  return nearer << lag % 64 | further >> 1U >> (63 - lag % 64);
}

std::size_t Bitmap::FindChanges(std::size_t count, std::size_t lag, Bitmap& changes) const {
  std::size_t bytes = 0;
  for (std::size_t word = 0; word < DivideUp(count, 64); ++word) {
    const std::uint64_t changed =
        Word(word) ^ Before(word, lag) ^ (lag < 64 ? Word(word) << lag : 0);
    changes.SetWord(word, changed);
    bytes += UsedBytes(changed) * kEachByte >> 56U;
  }
  changes.Trim(count);
  return bytes;
}

std::byte* Bitmap::Write(std::size_t count, std::size_t row, std::byte* out) const {
  Bitmap along;   // NOLINT: written before it is read
  Bitmap across;  // NOLINT: likewise
  const std::size_t bytes = FindChanges(count, 1, along);
  const bool by_row = row > 0 && FindChanges(count, row, across) < bytes;
  *out++ = std::byte(by_row ? 1 : 0);
  return WriteSparse(reinterpret_cast<const std::byte*>((by_row ? across : along).groups()),
                     DivideUp(count, 64), out);
}

bool Bitmap::Read(std::size_t count, std::size_t row, ByteView& in) {
  std::byte by_row{};
  if (!TakeByte(in, by_row) || by_row > std::byte(row > 0 ? 1 : 0)) return false;
  if (!ReadSparse(reinterpret_cast<std::byte*>(groups()), DivideUp(count, 64), in)) return false;
  const std::size_t lag = by_row == std::byte{} ? 1 : row;
  for (std::size_t word = 0; word < DivideUp(count, 64); ++word) {
    std::uint64_t bits = Word(word) ^ Before(word, lag);
    for (std::size_t reach = lag; reach < 64; reach *= 2) bits ^= bits << reach;
    SetWord(word, bits);
  }
  Trim(count);
  return true;
}

}  // namespace sluice::packing
