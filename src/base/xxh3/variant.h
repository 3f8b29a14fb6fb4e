// xxHash, compiled into Sluice once for each width of vector. A shared xxHash would not do: a
// program may load another build of it first, and only some have the entry points that choose.
#pragma once

// NOLINTBEGIN(modernize-*): this is C.
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

struct Xxh3Wide {
  uint64_t low;
  uint64_t high;
};

// All give the same results.
struct Xxh3Variant {
  uint64_t (*hash64)(const void* data, size_t bytes);
  struct Xxh3Wide (*hash128)(const void* data, size_t bytes);
};

extern const struct Xxh3Variant kXxh3Plain;
// On other processors than x86-64, these two are the plain one again.
extern const struct Xxh3Variant kXxh3Avx2;
extern const struct Xxh3Variant kXxh3Avx512;

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-*)
