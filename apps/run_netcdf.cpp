#include "run_netcdf.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <map>
#include <ranges>

#include "connection.h"
#include "dataset/cluster_name.h"
#include "launch/process.h"
#include "netcdf_tools.h"
#include "run_process.h"
#include "run_report.h"
#include "wire/cluster_file.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kArchiveGroup = "archive";
constexpr const char* kNoPattern = "--";  // The option takes whatever word follows it.
constexpr auto kLookEvery = 100ms;

Result<ConsumerGroup> ParseGroup(const std::string& typed) {
  const std::size_t colon = typed.rfind(':');
  ConsumerGroup group{typed.substr(0, colon)};
  const char* const end = typed.data() + typed.size();
  if (colon != std::string::npos) {
    group.ranks = 0;
    if (std::from_chars(&typed[colon + 1], end, group.ranks).ptr != end) group.ranks = 0;
  }
  if (!group.name.empty() && group.name.size() <= kMaxNameBytes && group.ranks > 0 &&
      group.ranks <= kMaxRanks) {
    return group;
  }
  return Fail(Code::kInvalidArgument, "--consumers: {} is neither GROUP nor GROUP:RANKS",
              Quoted(typed));
}

// The layer sees a file's path with its folder's links resolved.
std::string WithLinksResolved(const std::string& pattern, const fs::path& folder) {
  const std::size_t slash = pattern.rfind('/', pattern.find_first_of("*?[\\"));
  if (slash == std::string::npos || slash == 0) return pattern;
  std::error_code error;
  const fs::path real = fs::weakly_canonical(folder / pattern.substr(0, slash), error);
  if (error) return pattern;
  std::string escaped;
  for (const char letter : real.native()) {
    if (std::string_view("*?[\\").find(letter) != std::string_view::npos) escaped += '\\';
    escaped += letter;
  }
  return escaped + pattern.substr(slash);
}

// Where nothing is written, an archive's folder needs no prefix.
Result<Child> StartWithLayer(const LayerSession& session, const netcdf::Settings& settings,
                             std::vector<std::string> command, std::optional<Client> client) {
  const auto connect = [&]() -> Result<Client> {
    if (client) return *client;
    return Client::Connect({settings.cluster_file, settings.patience}).map([&](Client made) {
      return client.emplace(std::move(made));
    });
  };
  for (std::size_t place = 1; place < command.size(); ++place) {
    if (!settings.rules.empty() && !command[place].starts_with(netcdf::kViewPrefix)) continue;
    const std::optional<dataset::Sources> sources = netcdf::SourcesNamed(command[place]);
    if (!sources) continue;
    Result<std::string> file = session.Show(*sources, connect, place);
    if (!file) return Fail(file.error());
    command[place] = std::move(*file);
  }
  HoldSignals();
  return Child(std::move(command), [variables = session.Variables()] {
    for (const auto& [name, value] : variables) ::setenv(name.c_str(), value.c_str(), 1);
  });
}

int AwaitCommand(Child& command, const std::function<void()>& meanwhile) {
  for (;;) {
    const std::optional<int> exit_code = command.ExitCode();
    meanwhile();
    if (exit_code) return *exit_code;
    const std::optional<Signalled> signal = AwaitSignal(kLookEvery);
    if (signal && !signal->is_from_terminal) command.Signal(signal->number);
  }
}

// Runs an archive for each stream that the command begins, and ends the streams after it.
class Attendant {
 public:
  Attendant(const Client& client, const netcdf::Settings& settings, netcdf::LaunchFolder folder,
            fs::path archives, std::vector<std::string> archive_options)
      : client_(client),
        settings_(settings),
        folder_(std::move(folder)),
        archives_(std::move(archives)),
        archive_options_(std::move(archive_options)) {}

  [[nodiscard]] int Attend(Child& command) {
    return AwaitCommand(command, [&] {
      LookForStreams();
      if (command.ExitCode()) return;
      for (auto& [name, stream] : streams_) {
        if (stream.archive && stream.archive->ExitCode()) {
          Say(fmt::format(
              "sluice: the archive of {} has stopped, so its steps stay in the cluster. It "
              "is started again when the command ends",
              Quoted(name)));
          stream.archive.reset();
        }
      }
    });
  }

  // After a failure the streams stay open for a restart. Gives whether all is saved.
  [[nodiscard]] bool Finish(bool has_succeeded) {
    if (has_succeeded) Note(CheckTiles());
    for (auto& [name, stream] : streams_) {
      if (has_succeeded && is_sound_) Note(client_.CloseStream(name, settings_.patience));
      if (!stream.archive || stream.archive->ExitCode().value_or(kDone) != kDone)
        StartArchive(name, stream);
    }
    const bool have_ended = has_succeeded && is_sound_;
    for (auto& [name, stream] : streams_) {
      if (stream.archive) AwaitArchive(name, stream, have_ended);
    }
    return is_sound_;
  }

 private:
  struct Stream {
    fs::path store;
    std::optional<Child> archive{};
  };

  void Note(const Status& status) { is_sound_ = Report(status) == kDone && is_sound_; }

  [[nodiscard]] Status CheckTiles() const {
    return client_.GetStatus(settings_.patience)
        .and_then([&](const ClusterStatus& status) -> Status {
          for (const BufferStatus& step : status.buffers) {
            if (step.missing.empty() || !streams_.contains(step.stream)) continue;
            return Fail(Code::kIncomplete,
                        "step {} of {} lacks tile {}, counting from 0, and {} others", step.step,
                        Quoted(step.stream), step.missing.front().rank, step.missing_count - 1);
          }
          return {};
        });
  }

  void LookForStreams() {
    const auto announced = folder_.TakeAnnouncements();
    if (!announced) return Note(Fail(announced.error()));
    for (const auto& [name, store] : *announced) {
      const auto [stream, is_new] = streams_.try_emplace(name, Stream{archives_ / store});
      if (!is_new) continue;
      Say(fmt::format("sluice: writing the stream {}{}", Quoted(name),
                      archives_.empty() ? "" : ", for " + Quoted(stream->second.store.native())));
      StartArchive(name, stream->second);
    }
  }

  [[nodiscard]] std::vector<std::string> ArchiveCommand(const std::string& name,
                                                        const Stream& stream) const {
    std::vector<std::string> words{launch::ThisProgram(), "archive",   "--to",
                                   stream.store,          "--cluster", settings_.cluster_file};
    words.insert(words.end(), archive_options_.begin(), archive_options_.end());
    words.insert(words.end(), {"--", name});
    return words;
  }

  void StartArchive(const std::string& name, Stream& stream) const {
    if (archives_.empty()) return;
    std::error_code shows_later;
    fs::create_directories(stream.store.parent_path(), shows_later);
    stream.archive.emplace(ArchiveCommand(name, stream), [&] {
      ::setsid();  // Ctrl-C is for the command.
      const fs::path log = archives_ / "archive.log";
      if (::dup2(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666),
                 STDOUT_FILENO) < 0) {
        ::dup2(STDERR_FILENO, STDOUT_FILENO);
      }
    });
  }

  // Whether it has released every step that it can come to.
  [[nodiscard]] bool HasCaughtUp(const std::string& name) const {
    const Result<ClusterStatus> status = client_.GetStatus();
    if (!status || !status->has_quorum) return false;
    std::map<Step, bool> is_complete;
    for (const BufferStatus& step : status->buffers) {
      if (step.stream == name &&
          std::ranges::count(step.lagging, kArchiveGroup, &LaggingGroup::name) > 0) {
        is_complete[step.step] = step.missing_count == 0;
      }
    }
    return is_complete.empty() || !is_complete.begin()->second;
  }

  void AwaitArchive(const std::string& name, Stream& stream, bool stream_has_ended) {
    Child& archive = *stream.archive;
    bool has_caught_up = false;
    while (!archive.ExitCode()) {
      if (!has_caught_up && !stream_has_ended && HasCaughtUp(name)) {
        has_caught_up = true;
        Say(
            fmt::format("sluice: {} stays open for a restart. Its archive has every complete step, "
                        "and is stopped",
                        Quoted(name)));
      }
      if (has_caught_up || is_interrupted_) archive.Signal(SIGTERM);
      const std::optional<Signalled> signal = AwaitSignal(kLookEvery);
      is_interrupted_ |= signal && signal->number != SIGUSR1 && signal->number != SIGUSR2;
    }
    if (has_caught_up || archive.ExitCode() == kDone) return;
    std::vector<std::string> words = ArchiveCommand(name, stream);
    std::ranges::transform(words, words.begin(), ShellWord);
    Note(Fail(Code::kSystem,
              "the archive has not saved all of {}. What it lacks waits in the cluster for: {}",
              Quoted(name), fmt::join(words, " ")));
  }

  const Client& client_;
  const netcdf::Settings& settings_;
  netcdf::LaunchFolder folder_;
  fs::path archives_;
  std::vector<std::string> archive_options_;
  std::map<std::string, Stream> streams_;
  bool is_sound_ = true;
  bool is_interrupted_ = false;
};

}  // namespace

void NetcdfLaunch::Define(CLI::App& app) {
  app.add_option(
         "--netcdf", patterns_,
         "Send the netCDF files that match to Sluice, as in '*_his.nc'. It may be repeated. "
         "With just -- after it, programs only read: stubs, archives and sluice:STREAM")
      ->type_name("PATTERN")
      ->allow_extra_args(false)
      ->check(NotEmpty());
  app.add_option("--netcdf-rules", rules_file_, "A file of such patterns, with rules for each")
      ->type_name("FILE")
      ->check(NotEmpty());
  CLI::Option* const archive =
      app.add_option("--archive", archive_, "Archive those files in this folder, and wait for that")
          ->type_name("DIR")
          ->check(NotEmpty());
  app.add_option("--archive-options", archive_options_, "For `sluice archive`, as in '--mean 24'")
      ->type_name("WORDS")
      ->needs(archive);
  dependents_ = {archive,
                 app.add_option("--consumers", consumers_,
                                "The groups that must read them, as in maps,model:4")
                     ->type_name("GROUP[:RANKS]")
                     ->delimiter(',')
                     ->allow_extra_args(false),
                 app.add_flag("--keep-files", keeps_files_, "Write the real files as well"),
                 app.add_option("--cluster", cluster_file_,
                                "The cluster file, or its folder [default: $SLUICE_CLUSTER]")
                     ->type_name("FILE"),
                 AddDuration(app, "--wait", patience_,
                             "How long a record may wait for room, or for the cluster")};
}

bool NetcdfLaunch::IsAsked() const {
  if (!patterns_.empty() || !rules_file_.empty()) return true;
  for (const CLI::Option* const option : dependents_) {
    if (!option->empty())
      RequireUsage(Fail(Code::kInvalidArgument, "{} needs --netcdf", option->get_name()));
  }
  return false;
}

bool NetcdfLaunch::OnlyReads() const {
  return rules_file_.empty() && patterns_ == std::vector<std::string>{kNoPattern};
}

Result<netcdf::Settings> NetcdfLaunch::SettingsFor(const std::string& run) const {
  netcdf::Settings settings{.launch = DrawRunName(),
                            .run = run,
                            .folder = fs::current_path(),
                            .patience = patience_,
                            .keeps_files = keeps_files_,
                            .archives = archive_.empty() ? "" : fs::absolute(archive_),
                            .archive_options = CLI::detail::split_up(archive_options_)};
  if (!rules_file_.empty()) {
    auto rules = netcdf::ReadRules(rules_file_);
    if (!rules) return Fail(rules.error());
    settings.rules = std::move(*rules);
  }
  for (const std::string& pattern : patterns_) {
    if (pattern != kNoPattern && pattern.starts_with("--")) {
      return Fail(Code::kInvalidArgument,
                  "--netcdf needs a pattern. To read only, give it last: --netcdf -- COMMAND");
    }
    if (pattern != kNoPattern &&
        std::ranges::count(settings.rules, pattern, &netcdf::Rule::pattern) == 0) {
      settings.rules.push_back({pattern});
    }
  }
  for (netcdf::Rule& rule : settings.rules)
    rule.pattern = WithLinksResolved(rule.pattern, settings.folder);
  if (settings.rules.empty()) {
    if (!archive_.empty() || !consumers_.empty() || keeps_files_ || !rules_file_.empty())
      return Fail(Code::kInvalidArgument, "give --netcdf a pattern for the files that are written");
    if (dependents_.back()->empty()) settings.patience = kDefaultTimeout;
  }
  // An archive can be read after the job, whose cluster has gone.
  const char* const inherited = std::getenv("SLUICE_CLUSTER");  // NOLINT(concurrency-mt-unsafe)
  if (std::error_code error;
      !settings.rules.empty() || !cluster_file_.empty() ||
      (inherited != nullptr && fs::exists(wire::ClusterFileIn(inherited), error))) {
    settings.cluster_file = fs::absolute(FindClusterFile(cluster_file_));
  }
  std::vector<std::string> groups = consumers_;
  if (!archive_.empty()) groups.emplace_back(kArchiveGroup);
  for (const std::string& typed : groups) {
    const Result<ConsumerGroup> group = ParseGroup(typed);
    if (!group) return Fail(group.error());
    if (std::ranges::count(settings.consumers, group->name, &ConsumerGroup::name) > 0) {
      return Fail(Code::kInvalidArgument, "the group {} is named twice{}", Quoted(group->name),
                  group->name == kArchiveGroup ? ". --archive names it by itself" : "");
    }
    settings.consumers.push_back(*group);
  }
  return settings;
}

int NetcdfLaunch::Run(const std::string& run, const std::vector<std::string>& command) const {
  Result<netcdf::Settings> settings = SettingsFor(run);
  if (!settings) RequireUsage(Fail(settings.error()));
  if (settings->rules.empty()) {
    const auto session = LayerSession::Begin(*settings);
    if (!session) return Report(Fail(session.error()));
    Result<Child> reader = StartWithLayer(**session, *settings, command, std::nullopt);
    return reader ? AwaitCommand(*reader, [] {}) : Report(Fail(reader.error()));
  }
  const Result<Client> client =
      Client::Connect({settings->cluster_file, std::min(patience_, kDefaultTimeout)});
  if (!client) return Report(Fail(client.error()));
  const Result<std::string> cluster = dataset::AskClusterName(*client, patience_);
  if (!cluster) return Report(Fail(cluster.error()));
  settings->cluster = *cluster;
  const auto session = LayerSession::Begin(*settings);
  if (!session) return Report(Fail(session.error()));
  const fs::path archives = settings->archives;
  if (std::error_code error;
      !archives.empty() && !fs::create_directories(archives, error) && error) {
    return Report(Fail(Code::kSystem, "cannot create {}: {}", Quoted(archive_), error.message()));
  }
  const netcdf::LaunchFolder& folder = (*session)->folder();
  const fs::file_time_type began = fs::last_write_time(folder.path());

  Result<Child> child = StartWithLayer(**session, *settings, command, *client);
  if (!child) return Report(Fail(child.error()));
  Attendant attendant(*client, *settings, folder, archives,
                      CLI::detail::split_up(archive_options_));
  const int exit_code = attendant.Attend(*child);
  const LaunchReport report = ReportOn(folder, *settings, began, exit_code == kDone);
  const bool is_saved = attendant.Finish(exit_code == kDone && !report.cut_short);
  for (const std::string& line : report.lines) Say("sluice: " + line);
  return exit_code != kDone || (is_saved && !report.has_failed) ? exit_code : kFailed;
}

}  // namespace sluice::cli
