// For any processor. The compiler uses the vectors that all of its kind have.
#include "packing/kernels/kernels.h"

namespace sluice::packing {
namespace {

// As much of a group as one register holds.
using Part = std::uint32_t __attribute__((vector_size(16)));
constexpr unsigned kPartLanes = 4;

Part EachLane(auto make) { return Part{make(0U), make(1U), make(2U), make(3U)}; }

// A shift by 32 or more leaves 0. Clang would make a plain one to the left out of floats, which
// trap.
Part ShiftLeft(Part part, Part by) {
  const auto shifted = [&](unsigned lane) {
    return static_cast<std::uint32_t>(std::uint64_t{part[lane]} << 32U >> (32U - (by[lane] & 31U)));
  };
  return EachLane(shifted) & Part(by < 32U);
}
Part ShiftRight(Part part, Part by) { return part >> (by & 31U) & Part(by < 32U); }
Part BitWidth(Part part) {
  return EachLane([&](unsigned lane) { return 63U - __builtin_clzll(2ULL * part[lane] + 1); });
}

// A bit for each lane.
unsigned BitsOf(Part mask) {
  const Part bits = mask & Part{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
}
unsigned WhereEqual(Part a, Part b) { return BitsOf(Part(a == b)); }
// Both are under 2^31.
unsigned WhereLess(Part a, Part b) { return BitsOf(-((a - b) >> 31U)); }
Part Choose(unsigned chosen, Part yes, Part no) {
  return (chosen & Part{1, 2, 4, 8}) != 0 ? yes : no;
}

// The chosen lanes lie side by side in memory. Both may touch as much as a whole part takes.
void StoreChosen(std::byte* to, unsigned chosen, Part part) {
  for (unsigned lane = 0; lane < kPartLanes; ++lane) {
    const std::uint32_t word = part[lane];
    __builtin_memcpy(to, &word, sizeof word);
    to += (chosen >> lane & 1U) * sizeof word;
  }
}
Part LoadChosen(const std::byte* from, unsigned chosen) {
  const Part words = EachLane([&](unsigned lane) {
    std::uint32_t word = 0;
    __builtin_memcpy(&word, from, sizeof word);
    from += (chosen >> lane & 1U) * sizeof word;
    return word;
  });
  return Choose(chosen, words, Part{});
}
std::size_t CountOf(unsigned chosen) { return 0x4332322132212110U >> 4 * chosen & 7U; }

using PartBytes = std::uint8_t __attribute__((vector_size(kPartLanes)));
Part FromBytes(PartBytes bytes) { return __builtin_convertvector(bytes, Part); }
PartBytes ToBytes(Part part) { return __builtin_convertvector(part, PartBytes); }

Part RunningSums(Part part) {
  part += __builtin_shufflevector(Part{}, part, 0, 4, 5, 6);
  return part + __builtin_shufflevector(Part{}, part, 0, 1, 4, 5);
}
Part LastInAll(Part part) { return Part{} + part[3]; }

}  // namespace
}  // namespace sluice::packing

#include "packing/kernels/as_compiled.h"

constinit const sluice::packing::Kernels sluice::packing::kPlainKernels = AsCompiled("plain");
