// Which notes still hold. Only a put's answer, the cluster that took or imported a step, or an
// archive can say that it was saved, and only that cluster can say that it was not.
#pragma once

#include <functional>

#include "core/records/stream.h"
#include "dataset/archived_rows.h"
#include "layer/notes.h"
#include "sluice/client.h"
#include "wire/export_messages.h"

namespace sluice::netcdf {

// What a cluster says of a stream. The default is what a new one would.
struct Sight {
  [[nodiscard]] static Result<Sight> Of(const Client& client, std::string cluster,
                                        const std::string& stream, Timeout patience);

  [[nodiscard]] bool IsOf(const Leg& leg) const;
  [[nodiscard]] const wire::StepImage* FindLive(Step step) const;
  // Whether it was aborted, or freed before it was complete.
  [[nodiscard]] bool WasDropped(Step step) const;
  // One past the last step that is or was complete. No reader can have had a later one.
  [[nodiscard]] Step CompleteEnd() const;

  std::string cluster{};  // As dataset::ClusterName.
  core::Life life = 0;
  wire::StreamImage image{};
  core::Stream record{};
  // The cluster's names before its accepted losses, if the stream's record has outlasted one.
  std::vector<std::string> earlier_names{};
};

// Who has written the stream of the notes' name in a cluster.
enum class Kinship : std::uint8_t {
  kNobody,
  kLastLeg,     // In that cluster, or before an export that it has imported.
  kEarlierLeg,  // Likewise, but the notes have gone on elsewhere since.
  kStranger,
};

struct Standing {
  Step end = 0;  // The notes of earlier steps hold.
  Kinship kinship = Kinship::kNobody;
  Step rewound_from = kMaxStep;  // Since the notes' last leg,
  std::uint32_t rewinds = 0;     // by so many.
};

[[nodiscard]] Kinship KinshipOf(const Notes& notes, const Sight& sight);

// An archive's log. It is empty if that folder has none, or has yet to get a step.
[[nodiscard]] Result<dataset::ArchivedRows> LoadArchived(const fs::path& store);
// None if it lacks that step.
[[nodiscard]] std::optional<std::uint64_t> FingerprintIn(const dataset::ArchivedRows& archive,
                                                         Step step);
// Whether it has the very step that the note tells of.
[[nodiscard]] bool HasStepOf(const dataset::ArchivedRows& archive, const Notes& notes,
                             const Note& note);

// `is_archived` is asked about a note that neither its put nor the cluster has answered for.
[[nodiscard]] Standing StandingOf(const Notes& notes, const Sight& sight, Kinship kinship,
                                  std::string_view launch,
                                  const std::function<bool(const Note&)>& is_archived);

}  // namespace sluice::netcdf
