// Decides which of an archive's steps stand, and where those that have come belong. It goes by the
// log and the stream's record alone, and so not by what the archive was there to see.
#pragma once

#include <span>

#include "archive/live_step.h"
#include "archive/series/stream_view.h"

namespace sluice::archive {

struct Ruling {
  StepLog::Source source;
  // The log must note `source` at once. Otherwise it does so with the next step that it gets, so
  // that a look at a wrong or an empty cluster leaves no trace.
  bool is_settled = false;
  std::optional<Step> rewound_from{};   // These steps go at once,
  std::optional<Step> replaced_from{};  // and these once a fresh step is known to fit.

  // Of the steps that have come. The log has the others already.
  std::vector<LiveStep> fresh{};
  std::vector<LiveStep> outdated{};  // An old export has brought them.
  Status in_order{};

  std::vector<std::string> remarks{};
};

struct Hearing {
  const StepLog& log;
  const StreamView& view;
  const std::string& stream;
  const std::string& group;
  const std::filesystem::path& folder;
  bool replace = false;
  bool group_was_elsewhere = false;  // Its last archive had another folder.
};

// `steps` are in order, and live in the view. Fails with kConflict if steps would have to go for
// which the user has not given leave.
[[nodiscard]] Result<Ruling> Judge(const Hearing& hearing, std::span<const LiveStep> steps);

}  // namespace sluice::archive
