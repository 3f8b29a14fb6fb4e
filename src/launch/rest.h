// A node that `sluice down` has stopped keeps its process while that command looks at its files. If
// they show a step, the node can then serve again, whoever started it.
#pragma once

#include <filesystem>

namespace sluice::launch {

// For the node, whose stop signals are blocked. True if it is woken, and false if it is to exit: at
// SIGTERM or SIGINT, or if no word comes.
[[nodiscard]] bool Rest(const std::filesystem::path& memory_folder);

[[nodiscard]] bool IsResting(const std::filesystem::path& memory_folder);
// False if its node was not resting.
bool Wake(const std::filesystem::path& memory_folder);

}  // namespace sluice::launch
