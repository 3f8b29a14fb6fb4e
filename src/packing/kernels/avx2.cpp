// plain.cpp says what each of these does.
#ifdef __x86_64__
#include <immintrin.h>

#include "packing/kernels/kernels.h"

// NOLINTBEGIN(*-avoid-c-arrays, portability-simd-intrinsics)
namespace sluice::packing {
namespace {

using Part = std::uint32_t __attribute__((vector_size(32)));
constexpr unsigned kPartLanes = 8;

Part ShiftLeft(Part part, Part by) { return Part(_mm256_sllv_epi32(__m256i(part), __m256i(by))); }
Part ShiftRight(Part part, Part by) { return Part(_mm256_srlv_epi32(__m256i(part), __m256i(by))); }

// By the exponents of two floats. Both are exact, so the floating-point mode plays no part.
Part BitWidth(Part part) {
  const auto width = [](Part bits, int bias) {
    const Part exponent = Part(_mm256_cvtepi32_ps(__m256i(bits))) >> 23U;
    return _mm256_subs_epu16(__m256i(exponent), _mm256_set1_epi32(bias));
  };
  return Part(_mm256_max_epi32(width(part >> 8U, 118), width(part & 255U, 126)));
}

unsigned WhereEqual(Part a, Part b) { return _mm256_movemask_ps(__m256(a == b)); }
unsigned WhereLess(Part a, Part b) { return _mm256_movemask_ps(__m256(a - b)); }
Part Choose(unsigned chosen, Part yes, Part no) {
  const Part signs = (Part{} + chosen) << Part{31, 30, 29, 28, 27, 26, 25, 24};
  return Part(_mm256_blendv_ps(__m256(no), __m256(yes), __m256(signs)));
}

using PartBytes = std::uint64_t;
Part FromBytes(PartBytes bytes) {
  return Part(_mm256_cvtepu8_epi32(_mm_cvtsi64_si128(static_cast<std::int64_t>(bytes))));
}
PartBytes ToBytes(Part part) {
  const __m128i halves = _mm_packus_epi32(_mm256_castsi256_si128(__m256i(part)),
                                          _mm256_extracti128_si256(__m256i(part), 1));
  return _mm_cvtsi128_si64(_mm_packus_epi16(halves, halves));
}

// For each choice of lanes, a byte for each lane that says where it comes from.
constexpr struct Permutations {
  PartBytes together[256]{};
  PartBytes apart[256]{};  // The top bit is set for a lane that is chosen.

  constexpr Permutations() {
    for (unsigned chosen = 0; chosen < 256; ++chosen) {
      for (PartBytes lane = 0, place = 0; lane < kPartLanes; ++lane) {
        if ((chosen >> lane & 1U) == 0) continue;
        together[chosen] |= lane << 8 * place;
        apart[chosen] |= (0x80U | place++) << 8 * lane;
      }
    }
  }
} kPermutations;

void StoreChosen(std::byte* to, unsigned chosen, Part part) {
  const __m256i lanes = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kPermutations.together[chosen]));
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(to),
                      _mm256_permutevar8x32_epi32(__m256i(part), lanes));
}
Part LoadChosen(const std::byte* from, unsigned chosen) {
  const __m256i places = _mm256_cvtepi8_epi32(_mm_loadu_si64(&kPermutations.apart[chosen]));
  const __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(from));
  return Part(_mm256_permutevar8x32_epi32(words, places) & _mm256_srai_epi32(places, 31));
}
std::size_t CountOf(unsigned chosen) { return __builtin_popcount(chosen); }

Part RunningSums(Part part) {
  part += Part(_mm256_slli_si256(__m256i(part), 4));
  part += Part(_mm256_slli_si256(__m256i(part), 8));
  const __m256i last = _mm256_shuffle_epi32(__m256i(part), 0xFF);
  return part + Part(_mm256_permute2x128_si256(last, last, 0x08));
}
Part LastInAll(Part part) {
  return Part(_mm256_permutevar8x32_epi32(__m256i(part), _mm256_set1_epi32(7)));
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, portability-simd-intrinsics)

#include "packing/kernels/as_compiled.h"

constinit const sluice::packing::Kernels sluice::packing::kAvx2Kernels = AsCompiled("avx2");
#endif
