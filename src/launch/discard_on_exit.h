// `sluice discard-on-exit`: ties a node's data to a process that lasts as long as the job.
#pragma once

#include <filesystem>
#include <string>

#include "base/basics.h"
#include "base/striping.h"

namespace sluice::launch {

// Holds the arena of a node on this machine, which may start, crash and restart meanwhile. Once
// interrupted, it stops that node and discards its data. If this process is killed instead, the
// kernel frees the arena as soon as the node has ended too.
[[nodiscard]] Status DiscardOnExit(const std::filesystem::path& shared_folder,
                                   const std::string& run, NodeId node);

}  // namespace sluice::launch
