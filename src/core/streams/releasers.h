// Who has released each group's steps, so that an archive can tell which it has missed. Its folder
// cannot show that: a step may leave no row, and the model may name the group in only some steps.
//
// The record is bounded. Of steps that are spaced very unevenly, it forgets the oldest that the
// archive had, and counts the numbers between the oldest that others had as theirs too.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

// `archive` is the folder for which the step was released, or 0 for another program or a
// retirement.
void NoteReleaser(Stream& stream, const std::string& group, Step step, std::uint64_t archive);
// For a release that an import has brought. Unless the record says more, it may be the archive's.
void NoteUnknownReleaser(Stream& stream, const std::string& group, Step step);

// Whether the step was released for the group, but not by the archive of that folder.
[[nodiscard]] bool WasReleasedByAnother(const Releasers& releasers, std::uint64_t archive,
                                        Step step);

}  // namespace sluice::core
