#include "core/streams/releasers.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostNotesOfReleasers = 16;

bool IsOtherArchives(const Releasers& releasers, std::uint64_t archive) {
  return releasers.archive != 0 && releasers.archive != archive;
}

void Bound(Releasers& releasers) {
  releasers.by_archive.EraseOldest(kMostNotesOfReleasers);
  releasers.by_others.CloseOldestGaps(kMostNotesOfReleasers);
}

}  // namespace

void NoteReleaser(Stream& stream, const std::string& group, Step step, std::uint64_t archive) {
  const auto noted = stream.news.groups.find(group);
  if (noted == stream.news.groups.end()) return;
  Releasers& releasers = noted->second.releasers;
  if (archive == 0) {
    releasers.by_others.Add(step);
  } else {
    if (IsOtherArchives(releasers, archive)) {
      releasers.by_others.AddAll(std::exchange(releasers.by_archive, {}));
    }
    releasers.archive = archive;
    releasers.by_archive.Add(step);
    releasers.by_others.Erase(step);  // It has been dealt anew, or put again.
  }
  Bound(releasers);
}

void NoteUnknownReleaser(Stream& stream, const std::string& group, Step step) {
  const auto noted = stream.news.groups.find(group);
  if (noted == stream.news.groups.end() || noted->second.releasers.by_others.Has(step)) return;
  noted->second.releasers.by_archive.Add(step);
  Bound(noted->second.releasers);
}

bool WasReleasedByAnother(const Releasers& releasers, std::uint64_t archive, Step step) {
  return releasers.by_others.Has(step) ||
         (IsOtherArchives(releasers, archive) && releasers.by_archive.Has(step));
}

}  // namespace sluice::core
