#include "launch/discard_on_exit.h"

#include <csignal>
#include <thread>
#include <vector>

#include "base/text.h"
#include "launch/interrupt.h"
#include "launch/node_folder.h"
#include "launch/process.h"
#include "node/arena_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

// A node reaches a held arena by the holder's process id, so both must have the same ids. Takes
// nothing until a running node shows that.
Result<node::HeldArena> HoldArenaFor(const NodeRecord& record) {
  const NodeFolder memory(record.memory_folder);
  if (!memory.IsClaimed()) return node::HeldArena();
  if (const auto pid = memory.Pid()) {
    std::error_code ended;
    const bool same =
        fs::equivalent("/proc/self/ns/pid", fmt::format("/proc/{}/ns/pid", *pid), ended);
    if (same) return node::HoldArena(record.memory_folder, *pid);
    if (ended || memory.Pid() != pid) return node::HeldArena();
  }
  if (!memory.IsClaimed()) return node::HeldArena();
  return Fail(Code::kConflict,
              "node {} runs in another PID namespace, and could not find its arena again: start "
              "this command in the node's container",
              record.id);
}

}  // namespace

Status DiscardOnExit(const std::filesystem::path& shared_folder, const std::string& run,
                     NodeId node) {
  CatchInterrupts();
  IgnoreJobWarnings();
  const NodeFolder folder = NodeFolder::In(std::filesystem::absolute(shared_folder), node);
  NodeRecord record{};  // The last that was read, since the folder may be deleted first.
  std::optional<std::string> run_seen;  // Its own, if that was ever there.
  const auto recall = [&]() -> Status {
    auto read = folder.Read();
    if (!read) return {};
    if (run_seen != run) run_seen = read->run;
    if (read->run != run) return {};
    if (!folder.IsHere()) {
      return Fail(Code::kConflict, "node {} runs on {}: start this command there", node,
                  Quoted(read->machine));
    }
    record = std::move(*read);
    return {};
  };
  std::vector<node::HeldArena> arenas;  // Mounts have covered all but the last.
  for (; !Interrupted(); std::this_thread::sleep_for(200ms)) {
    std::erase_if(arenas, [](const node::HeldArena& held) { return !held.IsWanted(); });
    if (!arenas.empty() && node::IsArenaOf(record.memory_folder, arenas.back().arena)) continue;
    if (!recall()) continue;  // The node may yet move here.
    auto held = HoldArenaFor(record);
    if (!held) return Fail(held.error());
    arenas.push_back(std::move(*held));
  }
  if (Status here = recall(); !here) return here;
  if (run_seen != run) {
    return Fail(
        Code::kConflict,
        "nothing was discarded, since {} has held {}: give this command the --dir, --id "
        "and --run of its node",
        Quoted(folder.path().native()),
        run_seen ? fmt::format("run {}, and not {}", Quoted(*run_seen), Quoted(run)) : "no node");
  }
  if (record.memory_folder.empty()) return {};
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
