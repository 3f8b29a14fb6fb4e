// The hashes, for the vectors that the including file's compiler options allow.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/xxh3/variant.h"

static struct Xxh3Wide Hash128(const void* data, size_t bytes) {
  const XXH128_hash_t hash = XXH3_128bits(data, bytes);
  return (struct Xxh3Wide){hash.low64, hash.high64};
}
