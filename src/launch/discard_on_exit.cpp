#include "launch/discard_on_exit.h"

#include <csignal>
#include <thread>

#include "base/text.h"
#include "launch/interrupt.h"
#include "launch/node_folder.h"
#include "launch/process.h"
#include "node/arena_file.h"

namespace sluice::launch {

Status DiscardOnExit(const std::filesystem::path& shared_folder, const std::string& run,
                     NodeId node) {
  CatchInterrupts();
  const NodeFolder folder = NodeFolder::In(std::filesystem::absolute(shared_folder), node);
  NodeRecord record{};  // The last that was read, since the folder may be deleted first.
  const auto recall = [&]() -> Status {
    auto read = folder.Read();
    if (!read || read->run != run) return {};
    if (!folder.IsHere()) {
      return Fail(Code::kConflict, "node {} runs on {}: start this command there", node,
                  Quoted(read->machine));
    }
    record = std::move(*read);
    return {};
  };
  io::Descriptor arena;
  for (; !Interrupted(); std::this_thread::sleep_for(200ms)) {
    if (node::IsArenaOf(record.memory_folder, arena)) continue;
    auto held = recall().and_then([&] { return node::HoldArena(record.memory_folder); });
    if (!held) return Fail(held.error());
    arena = std::move(*held);
  }
  if (Status here = recall(); !here || record.memory_folder.empty()) return here;
  const auto end_node = [&] {
    const auto pid = NodeFolder(record.memory_folder).Pid();
    return pid ? EndProcesses({&*pid, 1}, SIGTERM) : Status();
  };
  return end_node().and_then(recall).and_then([&] {
    const auto now = folder.Read();
    return now && now->run != run ? RemoveAll(record.DataFolders()) : folder.Discard(record);
  });
}

}  // namespace sluice::launch
