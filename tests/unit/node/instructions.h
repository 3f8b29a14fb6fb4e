// Counts the instructions of a piece of code, by having the processor trap after each. Unlike a
// time, the count is the same on a busy machine.
#pragma once

#include <cstdint>
#include <functional>

namespace sluice::test {

// Not on every processor, nor under a sanitizer.
[[nodiscard]] bool CanCountInstructions();
// It takes some microseconds for each, so it stops counting once it has passed `most`.
[[nodiscard]] std::uint64_t CountInstructions(std::uint64_t most,
                                              const std::function<void()>& work);

}  // namespace sluice::test
