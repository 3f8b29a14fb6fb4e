// What all of a process's files share. Its callers take turns.
#pragma once

#include <sys/types.h>

#include <optional>

#include "layer/channel.h"
#include "layer/kept.h"
#include "layer/withheld.h"
#include "settings/launch.h"
#include "sluice/client.h"

namespace sluice::netcdf {

// To standard error.
void Say(const std::string& line);

class Process {
 public:
  // Null outside `sluice run --netcdf`. A forked child gets one of its own. It is never destroyed.
  [[nodiscard]] static Result<Process*> This();
  // For a failure that may have left no Process to tell of it.
  static void SpoilLaunch();

  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] const LaunchFolder& folder() const { return folder_; }
  // No other process has it.
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool IsThis() const;
  // For a process that withholds a record.
  [[nodiscard]] Status GiveLifeSign();

  void LimitPatience(Timeout most) { settings_.patience = std::min(settings_.patience, most); }

  // It connects when it is first needed, since most processes of a launch write no such file.
  [[nodiscard]] Result<const Client*> Connected();
  // As dataset::ClusterName.
  [[nodiscard]] Result<std::string> ClusterName();
  [[nodiscard]] Channels& channels() { return channels_; }
  [[nodiscard]] KeptFiles& kept_files() { return kept_files_; }
  // Fails unless a group is named, or one of these streams has a subscriber that skips nothing.
  [[nodiscard]] Status CheckSomeoneReads(std::span<const std::string> streams);

  // As LaunchFolder's.
  void Tell(const Remark& remark) const;
  // Fails the launch for good. `text` follows the file's name, and the last of a topic is shown.
  void TellOfFailure(std::string_view topic, const std::string& path, std::string text) const;
  // Whether a close may be part of a crash, given what the thread shows.
  [[nodiscard]] bool MayBeFailing(bool by_thread) const {
    return has_succeeded_ ? !*has_succeeded_ : by_thread;
  }
  // The program has outlived such closes, so their records are delivered.
  void GoOn();
  // Saves what is on its way. After a success, the streams are left for another process.
  void End(bool has_succeeded);

 private:
  Process(LaunchFolder folder, Settings settings);

  LaunchFolder folder_;
  Settings settings_;
  pid_t pid_;
  std::string name_ = DrawRunName();
  std::optional<bool> has_succeeded_;  // Once it is exiting.
  std::optional<Client> client_;
  std::optional<LifeSign> life_sign_;
  Channels channels_;
  KeptFiles kept_files_;
};

}  // namespace sluice::netcdf
