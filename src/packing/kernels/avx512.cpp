// plain.cpp says what each of these does.
#ifdef __x86_64__
#ifndef __clang__
// GCC 12 warns of the vectors that its own intrinsics leave undefined.
#pragma GCC diagnostic ignored "-Wuninitialized"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>

#include "packing/kernels/kernels.h"

// NOLINTBEGIN(portability-simd-intrinsics)
namespace sluice::packing {
namespace {

using Part = std::uint32_t __attribute__((vector_size(64)));
constexpr unsigned kPartLanes = 16;

Part ShiftLeft(Part part, Part by) { return Part(_mm512_sllv_epi32(__m512i(part), __m512i(by))); }
Part ShiftRight(Part part, Part by) { return Part(_mm512_srlv_epi32(__m512i(part), __m512i(by))); }
Part BitWidth(Part part) { return 32 - Part(_mm512_lzcnt_epi32(__m512i(part))); }

unsigned WhereEqual(Part a, Part b) { return _mm512_cmpeq_epi32_mask(__m512i(a), __m512i(b)); }
unsigned WhereLess(Part a, Part b) { return _mm512_cmplt_epi32_mask(__m512i(a), __m512i(b)); }
Part Choose(unsigned chosen, Part yes, Part no) {
  return Part(_mm512_mask_mov_epi32(__m512i(no), chosen, __m512i(yes)));
}

// Some processors are very slow to do these straight to and from memory.
void StoreChosen(std::byte* to, unsigned chosen, Part part) {
  _mm512_storeu_si512(to, _mm512_mask_compress_epi32(__m512i(part), chosen, __m512i(part)));
}
Part LoadChosen(const std::byte* from, unsigned chosen) {
  return Part(_mm512_maskz_expand_epi32(chosen, _mm512_loadu_si512(from)));
}
std::size_t CountOf(unsigned chosen) { return __builtin_popcount(chosen); }

using PartBytes = __m128i;
Part FromBytes(PartBytes bytes) { return Part(_mm512_cvtepu8_epi32(bytes)); }
PartBytes ToBytes(Part part) { return _mm512_cvtepi32_epi8(__m512i(part)); }

Part RunningSums(Part part) {
  part += Part(_mm512_alignr_epi32(__m512i(part), __m512i{}, 15));
  part += Part(_mm512_alignr_epi32(__m512i(part), __m512i{}, 14));
  part += Part(_mm512_alignr_epi32(__m512i(part), __m512i{}, 12));
  return part + Part(_mm512_alignr_epi32(__m512i(part), __m512i{}, 8));
}
Part LastInAll(Part part) {
  return Part(_mm512_permutexvar_epi32(_mm512_set1_epi32(15), __m512i(part)));
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(portability-simd-intrinsics)

#include "packing/kernels/as_compiled.h"

constinit const sluice::packing::Kernels sluice::packing::kAvx512Kernels = AsCompiled("avx512");
#endif
