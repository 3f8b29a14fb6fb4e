// The archives of a launch's streams. Only a few run at a time, however many files it writes.
#pragma once

#include <map>

#include "run_process.h"
#include "settings/launch.h"
#include "sluice/client.h"

namespace sluice::cli {

class LaunchArchives {
 public:
  // A held signal must cancel the client's calls.
  LaunchArchives(const Client& client, const netcdf::Settings& settings)
      : client_(client),
        settings_(settings),
        group_(netcdf::ArchiveGroupOf(settings.archive_options)) {}

  void Add(const std::string& stream, const std::filesystem::path& store);
  // While the command runs: starts those that have work, and idle ones make way.
  void Tend();
  // Waits until each has seen its stream's end, or without one has every step that it can come to.
  // It gives up at a signal, or once none gets on. Gives whether all is saved, and says what is
  // not.
  [[nodiscard]] bool Finish(bool streams_have_ended, bool was_told_to_stop);

 private:
  enum class Phase : std::uint8_t { kCommandRuns, kStreamsStayOpen, kStreamsHaveEnded };
  enum class Verdict : std::uint8_t { kNone, kSaved, kFailed };

  static constexpr Timeout kFirstPause = 250ms;

  // The steps that an archive has yet to release.
  struct Backlog {
    Step first = kMaxStep;
    bool can_go_on = false;  // The first is complete.
  };

  struct Archive {
    std::filesystem::path store;
    Backlog backlog{};
    Verdict verdict = Verdict::kNone;
    bool has_seen_end = false;
    Instant active_at{};  // When it last started, or released a step.
    Instant not_before{};
    Timeout pause = kFirstPause;  // After its next failure.
    Timeout turn = 10s;           // For so long it may release nothing, while others wait.
  };

  struct Running {
    Child process;
    Phase began_in;
    std::optional<Instant> stopped_at{};
  };

  [[nodiscard]] std::vector<std::string> CommandFor(const std::string& stream) const;
  [[nodiscard]] bool IsWanted(const Archive& archive) const;
  void Reap();
  void NoteExit(const std::string& stream, Phase began_in, int exit_code);
  // Whether the cluster was asked, and has answered.
  bool Look();
  void Judge();
  void Schedule();
  [[nodiscard]] bool MakeWay();
  void Start(const std::string& stream);
  static void Stop(Running& running);
  void StopAll();

  const Client& client_;
  const netcdf::Settings& settings_;
  std::string group_;
  Phase phase_ = Phase::kCommandRuns;
  std::map<std::string, Archive> archives_;
  std::map<std::string, Running> running_;
  Instant next_look_;
  Instant answered_at_;
  Instant progressed_at_;
};

}  // namespace sluice::cli
