// The engine's parameters. See docs/adios2.md.
#pragma once

#include <adios2.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sluice/subscription.h"

namespace sluice::adios {

// How often an engine looks again for what it awaits, for up to `open_timeout`.
inline constexpr Timeout kPollPeriod{50};

// When a writer's stream ends. ADIOS2's calls do not show whether an Append will follow a Close.
enum class StreamEnd : std::uint8_t { kClose, kExit };

struct Settings {
  // Names are in any case. Those of other engines are ignored, unless they ask for other behaviour.
  explicit Settings(const adios2::Params& parameters);

  std::string cluster_file;
  std::vector<std::string> groups{"adios2"};
  std::uint32_t reader_programs = 1;  // As SST's RendezvousReaderCount says.
  // A reader's group joins on these terms, and a writer names no consumers.
  std::optional<Subscription> subscription;
  bool unsubscribes = false;  // In a reader's Close.
  std::uint32_t queue_limit = 0;
  std::uint32_t open_steps = 0;
  std::map<std::string, std::uint32_t> keep_bits;  // By variable, and under "" for all others.
  std::vector<std::string> float32;  // Arrays of doubles that are stored so. A star is all.
  std::optional<Step> first_step;
  std::string run;
  std::optional<StreamEnd> stream_end;  // A writer must have one.
  Timeout open_timeout = kDefaultTimeout;
  bool extremes = true;
  // Spares a rank a copy of its step, but sends freed or reused memory if the program leans on
  // BP5's or SST's copying. See journal/bugs/adios_section_garbage.md.
  bool borrows = false;
};

}  // namespace sluice::adios
