#include "run_archives.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "command.h"
#include "launch/process.h"

namespace sluice::cli {
namespace {

// Each takes about ten threads, and up to 80 MiB.
constexpr std::size_t kMostArchives = 12;
constexpr Timeout kLongestArchivePause = 60s;
constexpr Timeout kTimeToStop = 5s;
constexpr Timeout kLongestLook = 10s;

Instant TimeNow() { return std::chrono::steady_clock::now(); }

}  // namespace

void LaunchArchives::Add(const std::string& stream, const std::filesystem::path& store) {
  archives_.try_emplace(stream, Archive{store});
}

void LaunchArchives::Tend() {
  Reap();
  if (running_.size() < archives_.size() && Look()) Schedule();
}

bool LaunchArchives::Finish(bool streams_have_ended, bool was_told_to_stop) {
  Reap();
  phase_ = streams_have_ended ? Phase::kStreamsHaveEnded : Phase::kStreamsStayOpen;
  next_look_ = answered_at_ = progressed_at_ = TimeNow();
  for (Archive& archive : std::views::values(archives_)) archive.not_before = {};
  // Once its stream has ended, an archive holds no step on purpose, and may only be slow.
  const Timeout patience =
      streams_have_ended ? std::max(settings_.patience, kDefaultTimeout) : settings_.patience;
  const auto is_undecided = [](const Archive& each) { return each.verdict == Verdict::kNone; };
  for (;;) {
    Reap();
    if (Look()) {
      Judge();
      Schedule();
    }
    if (std::ranges::none_of(std::views::values(archives_), is_undecided)) break;
    if (TimeNow() - progressed_at_ > patience) break;
    if (was_told_to_stop && TimeNow() - answered_at_ > kLongestLook) break;
    if (const std::optional<Signalled> signal = AwaitSignal(); signal && signal->Ends()) break;
  }
  StopAll();

  bool is_saved = true;
  for (const auto& [stream, archive] : archives_) {
    if (archive.verdict == Verdict::kSaved) continue;
    is_saved = false;
    std::vector<std::string> words = CommandFor(stream);
    std::ranges::transform(words, words.begin(), ShellWord);
    std::ignore = Report(
        Fail(Code::kSystem,
             "the archive has not saved all of {}. What it lacks waits in the cluster for: {}",
             Quoted(stream), fmt::join(words, " ")));
  }
  return is_saved;
}

std::vector<std::string> LaunchArchives::CommandFor(const std::string& stream) const {
  std::vector<std::string> words{launch::ThisProgram(),      "archive",   "--to",
                                 archives_.at(stream).store, "--cluster", settings_.cluster_file};
  words.insert(words.end(), settings_.archive_options.begin(), settings_.archive_options.end());
  words.insert(words.end(), {"--", stream});
  return words;
}

bool LaunchArchives::IsWanted(const Archive& archive) const {
  return archive.verdict == Verdict::kNone &&
         (archive.backlog.can_go_on || phase_ == Phase::kStreamsHaveEnded);
}

void LaunchArchives::Reap() {
  for (auto each = running_.begin(); each != running_.end();) {
    auto& [stream, running] = *each;
    const std::optional<int> exit_code = running.process.ExitCode();
    if (exit_code && !running.stopped_at) NoteExit(stream, running.began_in, *exit_code);
    if (running.stopped_at && TimeNow() - *running.stopped_at > kTimeToStop)
      running.process.Signal(SIGKILL);
    each = exit_code ? running_.erase(each) : std::next(each);
  }
}

void LaunchArchives::NoteExit(const std::string& stream, Phase began_in, int exit_code) {
  Archive& archive = archives_.at(stream);
  if (exit_code == kDone && phase_ == Phase::kStreamsHaveEnded) {
    archive.has_seen_end = true;
    if (began_in == phase_) archive.verdict = Verdict::kSaved;
    progressed_at_ = TimeNow();
    return;
  }
  // While the command runs, even a full disk may yet get room.
  const bool may_pass = exit_code == kRetryLater || exit_code > kKilledBy;
  if (began_in != Phase::kCommandRuns && !may_pass) {
    archive.verdict = Verdict::kFailed;
    return;
  }
  if (exit_code != kDone && archive.pause == kFirstPause) {
    Say(fmt::format("sluice: the archive of {} has stopped, and will be started again",
                    Quoted(stream)));
  }
  if (began_in == phase_) archive.not_before = TimeNow() + archive.pause;
  archive.pause = std::min(
      {2 * archive.pause, kLongestArchivePause, std::max(settings_.patience / 4, 2 * kFirstPause)});
}

bool LaunchArchives::Look() {
  const Instant began = TimeNow();
  if (began < next_look_) return false;
  const Result<ClusterStatus> status = client_.GetStatus(kLongestLook);
  if (!status || !status->has_quorum) return false;
  answered_at_ = TimeNow();
  // A status of many steps is long, and the nodes have other work.
  next_look_ = answered_at_ + std::min<Duration>(4 * (answered_at_ - began), 1s);

  std::map<std::string_view, Backlog> backlogs;
  for (const BufferStatus& step : status->buffers) {
    if (std::ranges::count(step.lagging, group_, &LaggingGroup::name) == 0) continue;
    Backlog& backlog = backlogs[step.stream];
    if (step.step <= backlog.first) backlog = {step.step, step.missing_count == 0};
  }
  for (auto& [stream, archive] : archives_) {
    const auto found = backlogs.find(stream);
    const Backlog now = found != backlogs.end() ? found->second : Backlog();
    if (now.first > std::exchange(archive.backlog, now).first) {
      archive.active_at = progressed_at_ = answered_at_;
      archive.pause = kFirstPause;
    }
  }
  return true;
}

// The end that an archive has seen may have been an earlier leg's, so nothing must be left.
void LaunchArchives::Judge() {
  for (auto& [stream, archive] : archives_) {
    if (archive.verdict != Verdict::kNone || archive.backlog.can_go_on) continue;
    if (phase_ == Phase::kStreamsHaveEnded && !archive.has_seen_end) continue;
    archive.verdict = Verdict::kSaved;
    if (phase_ == Phase::kStreamsHaveEnded) continue;
    Say(fmt::format(
        "sluice: {} stays open for a restart. Its archive has every complete step, and is stopped",
        Quoted(stream)));
  }
}

// Those that have waited longest go first.
void LaunchArchives::Schedule() {
  std::vector<std::pair<Instant, const std::string*>> waiting;
  const Instant now = TimeNow();
  for (const auto& [stream, archive] : archives_) {
    if (IsWanted(archive) && archive.not_before <= now && !running_.contains(stream))
      waiting.emplace_back(archive.active_at, &stream);
  }
  std::ranges::stable_sort(waiting, {}, [](const auto& each) { return each.first; });
  auto leaving = std::ranges::count_if(std::views::values(running_), [](const Running& each) {
    return each.stopped_at.has_value();
  });
  for (const std::string* const stream : std::views::values(waiting)) {
    if (running_.size() < kMostArchives) {
      Start(*stream);
    } else if (leaving-- <= 0 && !MakeWay()) {
      return;
    }
  }
}

// Stops the one that has been idle longest, or else one that has released nothing for its turn.
bool LaunchArchives::MakeWay() {
  std::optional<std::tuple<bool, Instant, std::string>> best;
  for (const auto& [stream, running] : running_) {
    const Archive& archive = archives_.at(stream);
    const std::tuple rank(IsWanted(archive), archive.active_at, stream);
    if (running.stopped_at || (IsWanted(archive) && TimeNow() - archive.active_at < archive.turn))
      continue;
    if (!best || rank < *best) best = rank;
  }
  if (!best) return false;
  const auto& [has_work, active_at, stream] = *best;
  if (has_work) archives_.at(stream).turn *= 2;  // Its step may only be large.
  Stop(running_.at(stream));
  return true;
}

void LaunchArchives::Start(const std::string& stream) {
  Archive& archive = archives_.at(stream);
  archive.active_at = TimeNow();
  archive.has_seen_end = false;
  std::error_code shows_later;
  std::filesystem::create_directories(archive.store.parent_path(), shows_later);
  const std::filesystem::path log = std::filesystem::path(settings_.archives) / "archive.log";
  std::vector<std::string> words = CommandFor(stream);
  words.insert(words.begin() + 2, "--stop-quietly");
  Child process(std::move(words), [&] {
    ::setsid();  // Ctrl-C is for the command.
    if (::dup2(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666),
               STDOUT_FILENO) < 0) {
      ::dup2(STDERR_FILENO, STDOUT_FILENO);
    }
  });
  running_.emplace(stream, Running{process, phase_});
}

void LaunchArchives::Stop(Running& running) {
  if (!running.stopped_at) running.stopped_at = TimeNow();
  running.process.Signal(SIGTERM);
}

// Each holds its folder's lock, which the next job needs.
void LaunchArchives::StopAll() {
  const Instant deadline = TimeNow() + 2 * kTimeToStop;
  while (!running_.empty() && TimeNow() < deadline) {
    for (Running& running : std::views::values(running_)) Stop(running);
    std::ignore = AwaitSignal();
    Reap();
  }
}

}  // namespace sluice::cli
