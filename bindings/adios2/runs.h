// What a writer's Open does to the steps that its stream already has.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/checksum.h"
#include "late_marks.h"
#include "ranks.h"
#include "settings.h"
#include "sluice/client.h"

namespace sluice::adios {

// Where a writer goes on.
struct Run {
  std::uint32_t attempt = 0;
  Step step = 0;
  std::uint64_t key = 0;  // Drawn by the program's first Open. It marks its later rewinds.
  // Drawn by each Open. It is in the declarations, and tells them from those of other ranks.
  std::uint64_t opening = 0;
  bool torn = false;                 // The step's EndStep has failed.
  std::optional<Digest> sent{};      // Its declaration, if some ranks may have put it.
  bool by_whole_job = false;         // Of the last Open. So no other ranks can have put that step.
  bool job_has_opened = false;       // In any Open. So none of its ranks is there only to read.
  bool passes_unknown_step = false;  // The step before may be their torn one, or another's.
  bool came_back = false;            // The last Open appends to what this program has put,
  bool had_ended = false;  // and found the stream ended, though nobody had asked for that.
};

// Collective. Only a program's first Open of a stream may discard steps, and only with FirstStep.
[[nodiscard]] Run BeginRun(const std::string& stream, bool appends, const Ranks& ranks,
                           const Settings& settings);
// For when the writers are open. It fails on rank 0 if readers may have taken the end of the stream
// for the end of the run.
[[nodiscard]] Status CheckNoReaderHasLeft(const std::string& stream, const Run& run,
                                          const Ranks& ranks, const Settings& settings);
// For this process's later Opens of the stream.
void RememberRun(const std::string& stream, const Settings& settings, Run run);

// What a run's steps had, of those in which this process took part.
struct Habits {
  std::map<std::string, std::uint64_t> holes;  // When each variable was last put.
  // The variables that were in every step. None, once the program has left out an EndStep.
  std::optional<std::set<std::string>> constant;
  LateMarks marks;
};
[[nodiscard]] Habits& HabitsOfRun(const Run& run);

}  // namespace sluice::adios
