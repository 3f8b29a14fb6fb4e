// Chooses how to pack a section. Every choice is written down, so these rules are no part of the
// format. They go by the section's numbers alone.
#pragma once

#include "packing/section.h"

namespace sluice::packing {

// Also sets the section's fills, and which of its values are wet.
[[nodiscard]] SectionHead PlanSection(Section& section, std::uint64_t row, std::uint64_t rows);

// Where to take one of some samples in [0, extent). They are spread, but have no period that a
// row's length could share.
constexpr std::size_t SamplePlace(std::size_t sample, std::size_t samples, std::size_t extent) {
  const std::size_t jitter = sample * sample * 157 % 256;
  return (256 * sample + jitter) * extent / (256 * samples);
}

}  // namespace sluice::packing
