// Watches whether the paths of a running node still lead to its folders.
//
// While one does not, the node protects nothing. Once it leads to a folder of the node's own, or to
// a device that was mounted late or replaced, the node starts again in its process, and so goes on
// from what any start would find there. It also does so to write back an arena that was deleted.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "io/threads.h"
#include "launch/flash_note.h"
#include "launch/mounts.h"
#include "launch/node_folder.h"
#include "node/arena_file.h"
#include "node/node.h"

namespace sluice::launch {

class FolderWatch {
 public:
  struct Paths {
    NodeFolder state;
    const HeldFolder* held_state = nullptr;  // Null if the node has started without it.
    std::filesystem::path flash_place;       // Empty if it has no flash.
    std::filesystem::path cluster_file;
    std::function<node::ArenaPlace()> arena;
    KeptFlashNote* flash_note = nullptr;  // The watch writes its changes.
  };

  // `record` gives the node's as it is now. `rename_flash` gives the node another flash folder, in
  // place of one that was deleted, and whose name another user has taken.
  FolderWatch(Paths paths, std::function<NodeRecord()> record, std::function<void()> rename_flash)
      : paths_(std::move(paths)),
        record_(std::move(record)),
        rename_flash_(std::move(rename_flash)) {}
  ~FolderWatch() { Stop(); }

  [[nodiscard]] Status Start();
  // These two are for any thread.
  [[nodiscard]] node::FolderTrouble Trouble() const;
  [[nodiscard]] bool WantsRestart() const;
  void Stop();
  // After Stop, if the node is to keep its data. Copies spill files that only this process can
  // still reach to where the next start finds them.
  [[nodiscard]] Status Finish();

 private:
  enum class Way : std::uint8_t {
    kStay,    // Nothing can be done, or need be.
    kReturn,  // A folder of the node's own is there.
    kMoveIn,  // A new one is to be made.
  };
  struct Finding {
    std::string trouble{};
    Way way = Way::kStay;
    bool is_bad_flash = false;  // As in FolderTrouble.
    bool is_rival = false;      // The node's folder of another founding is there.
    bool operator==(const Finding&) const = default;
  };
  struct Sight {
    Finding state;
    Finding flash;
    Finding memory;
    // Of the folders to return to, which somebody may still be filling.
    std::vector<std::filesystem::file_time_type> changed_at{};

    [[nodiscard]] bool CallsForRestart() const {
      return state.way != Way::kStay || flash.way != Way::kStay || memory.way != Way::kStay;
    }
    [[nodiscard]] node::FolderTrouble Trouble() const {
      const Finding& worst = state.trouble.empty() ? flash : state;
      if (worst.trouble.empty() && !memory.trouble.empty())
        return {.cause = memory.trouble, .is_only_memory = true};
      return {worst.trouble, worst.is_bad_flash};
    }
    bool operator==(const Sight&) const = default;
  };

  void Run();
  void FollowDeletedFlash();
  void WriteFlashNote();
  void NoteRival(const Sight& sight, const NodeRecord& record) const;
  [[nodiscard]] Sight Look(const NodeRecord& record) const;
  [[nodiscard]] Finding LookAtState(const NodeRecord& record) const;
  [[nodiscard]] Finding LookAtFlash(const NodeRecord& record) const;
  [[nodiscard]] Finding LookAtMemory(const NodeRecord& record) const;
  [[nodiscard]] Status HoldFlash(const NodeRecord& record);
  [[nodiscard]] Status CheckClusterFile(const NodeRecord& record) const;
  // Makes the folders that the next start is to find.
  [[nodiscard]] Status Prepare(const Sight& sight, const NodeRecord& record) const;
  [[nodiscard]] Status PrepareState(Way way, const NodeRecord& record) const;
  [[nodiscard]] Status LeaveForwarding() const;
  // Where the files of a covered folder go.
  [[nodiscard]] std::optional<DataFolder> NextFlash(const NodeRecord& record) const;

  const Paths paths_;
  const std::function<NodeRecord()> record_;
  const std::function<void()> rename_flash_;
  std::optional<HeldFolder> flash_;  // Empty if the node has started without it.
  io::Descriptor flash_turn_;        // Shows `sluice clean` that the folder is in use.
  bool missed_flash_ = false;        // At its start.

  mutable std::mutex mutex_;
  std::condition_variable woken_;
  bool stopping_ = false;
  node::FolderTrouble trouble_;
  std::optional<Sight> prepared_;
  std::atomic<bool> writing_note_ = false;  // Meanwhile `flash_` stays as it is.
  io::Thread note_writer_;
  io::Thread thread_;
};

}  // namespace sluice::launch
