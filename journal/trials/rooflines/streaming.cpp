// Streams a warm fragment into cold memory, as a large get does, at each distance within a page.
//
//   g++ -std=c++20 -O2 streaming.cpp -o streaming && ./streaming
#include <emmintrin.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

constexpr size_t kFragment = 256 << 10, kAll = 256 << 20;

template <int kAtOnce, bool kDown>
void Stream(char* to, const char* from) {
  for (size_t done = 0; done < kFragment; done += 16 * kAtOnce) {
    const size_t at = kDown ? kFragment - done - 16 * kAtOnce : done;
    __m128i parts[kAtOnce];
#pragma GCC unroll 16
    for (int i = 0; i < kAtOnce; ++i) parts[i] = _mm_loadu_si128((const __m128i*)(from + at) + i);
#pragma GCC unroll 16
    for (int i = 0; i < kAtOnce; ++i) _mm_stream_si128((__m128i*)(to + at) + i, parts[i]);
  }
  _mm_sfence();
}

int main() {
  char* const out = (char*)memset(aligned_alloc(4096, kAll), 1, kAll);
  char* const in = (char*)memset(aligned_alloc(4096, 2 * kFragment), 2, 2 * kFragment);
  puts("ahead  GB/s: 16 bytes at once, 64, 256, 64 downwards");
  for (const int ahead : {0, 16, 32, 48, 64, 128, 256, 512, 1024, 2048, 4080}) {
    printf("%5d", ahead);
    for (const auto stream :
         {Stream<1, false>, Stream<4, false>, Stream<16, false>, Stream<4, true>}) {
      clock_t least = 1L << 60;
      for (int round = 0; round < 5; ++round) {
        const clock_t began = clock();
        for (size_t at = 0; at < kAll; at += kFragment) stream(out + at, in + 4096 - ahead);
        least = std::min(least, clock() - began);
      }
      printf(" %6.1f", kAll / 1e3 / least);
    }
    puts("");
  }
}
