// Huge pages for shared memory, which most systems give it only when asked.
#pragma once

#include "base/basics.h"

namespace sluice::io {

inline constexpr std::size_t kHugePageBytes = 2 * kMiB;

// Only advice, for memory that begins with a huge page. It works on each stretch that has a page
// already, and copies those that it has, so it is best given while the rest is still holes. It may
// sleep for milliseconds. False if any stretch was in use just then.
bool MakeHuge(ByteSpan memory);
// Likewise, for all stretches of memory that others may be using. No byte changes.
void FillWithHugePages(ByteSpan memory);

// Only advice.
void PageIn(ByteSpan memory);

}  // namespace sluice::io
