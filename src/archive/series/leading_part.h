// Part 0 of an archive, which is the stream's consumer. See orders.h.
#pragma once

#include "archive/series/follow.h"

namespace sluice::archive {

// The caller has locked the folder.
[[nodiscard]] Status Lead(const std::filesystem::path& folder, const Recipe& recipe,
                          const FollowChoices& choices, const Options& options,
                          const Connected& connected);

}  // namespace sluice::archive
