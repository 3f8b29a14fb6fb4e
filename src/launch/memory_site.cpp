#include "launch/memory_site.h"

#include <sys/stat.h>

#include "launch/mounts.h"
#include "node/arena_file.h"
#include "node/replication/boot_note.h"

namespace sluice::launch {

namespace fs = std::filesystem;

MemorySite MemorySite::Of(const fs::path& folder) {
  struct stat mounted {};
  if (::stat(MountPointOf(folder).c_str(), &mounted) != 0) return {};
  return {node::BootId().value_or(""), mounted.st_dev, MountRootOf(folder),
          node::HolderOfArena(folder)};
}

bool MemorySite::IsHiddenFrom(const fs::path& folder) const {
  if (!holder.empty() && !node::StillHoldsArena(holder, folder)) return false;
  const MemorySite now = Of(folder);
  return !boot.empty() && boot == now.boot && (device != now.device || root != now.root);
}

}  // namespace sluice::launch
