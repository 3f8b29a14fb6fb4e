#include "run_netcdf.h"

#include <charconv>
#include <map>
#include <set>

#include "connection.h"
#include "dataset/cluster_name.h"
#include "launch/data_folder.h"
#include "launch/interrupt.h"
#include "launch/process.h"
#include "netcdf_tools.h"
#include "run_archives.h"
#include "run_process.h"
#include "run_report.h"
#include "wire/cluster_file.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNoPattern = "--";  // The option takes whatever word follows it.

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
Result<Child> StartWithLayer(LayerSession& session, const netcdf::Settings& settings,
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

struct CommandEnd {
  int exit_code = 0;
  bool was_told_to_stop = false;
};

CommandEnd AwaitCommand(Child& command, const std::function<void()>& meanwhile) {
  for (bool was_told_to_stop = false;;) {
    // A signal to the whole job may have ended the command before this process has taken its own.
    const std::optional<int> exit_code = command.ExitCode();
    if (exit_code && !HasHeldSignal()) return {*exit_code, was_told_to_stop};
    if (!exit_code) meanwhile();
    const std::optional<Signalled> signal = AwaitSignal();
    was_told_to_stop |= signal && signal->Ends();
    if (signal && !signal->is_from_terminal) command.Signal(signal->number);
  }
}

bool HasHeldRecords(const netcdf::Settings& settings) {
  std::error_code error;
  return !fs::is_empty(netcdf::HeldFolder(settings), error) && !error;
}

Result<Child> StartDelivery(LayerSession& session, const netcdf::Settings& settings,
                            bool has_succeeded) {
  std::vector<std::string> words{launch::ThisProgram(), kDeliverHeldCommand};
  if (has_succeeded) words.emplace_back(kAfterSuccessFlag);
  return StartWithLayer(session, settings, std::move(words), std::nullopt);
}

// They belong to the launch that died, so the command may still go back over them.
Status DeliverEarlierRecords(netcdf::Settings settings, const netcdf::LaunchFolder& folder) {
  if (!HasHeldRecords(settings)) return {};
  settings.launch = DrawRunName();
  const auto session = LayerSession::Begin(settings);
  if (!session) return Fail(session.error());
  Result<Child> child = StartDelivery(**session, settings, false);
  if (!child) return Fail(child.error());
  if (const CommandEnd end = AwaitCommand(*child, [] {});
      end.exit_code != kDone || end.was_told_to_stop)
    return Fail(Code::kSystem, "the command was not started");
  return (*session)->folder().TakeAnnouncements().and_then([&](const auto& all) {
    Status passed;
    for (auto each = all.begin(); passed && each != all.end(); ++each)
      passed = folder.Announce(*each);
    return passed;
  });
}

// Follows the streams that the command writes, and ends them after it.
class Attendant {
 public:
  Attendant(const Client& client, const netcdf::Settings& settings, LayerSession& session)
      : client_(client), settings_(settings), session_(session), archives_(client, settings) {}

  [[nodiscard]] int Attend(Child& command) {
    const CommandEnd end = AwaitCommand(command, [&] {
      std::ignore = LookForStreams();  // They stay until they have been read.
      archives_.Tend();
    });
    was_told_to_stop_ |= end.was_told_to_stop;
    return end.exit_code;
  }

  // After a failure the streams stay open for a restart. Gives whether all is saved.
  [[nodiscard]] bool Finish(bool has_succeeded) {
    launch::IgnoreJobWarnings();
    const Status ended =
        LookForStreams().and_then([&] { return has_succeeded ? EndStreams() : Status(); });
    const bool is_sound = Report(ended) == kDone;
    return archives_.Finish(has_succeeded && is_sound, was_told_to_stop_) && is_sound;
  }

 private:
  [[nodiscard]] Status LookForStreams() {
    return session_.folder().TakeAnnouncements().map(
        [&](const std::vector<netcdf::Announcement>& all) {
          for (const netcdf::Announcement& each : all) {
            if (each.puts) Adopt(each, !settings_.archives.empty());
            if (!streams_.contains(each.stream)) only_opened_.emplace(each.stream, each);
          }
        });
  }

  void Adopt(const netcdf::Announcement& announced, bool has_archive) {
    if (!streams_.insert(announced.stream).second) return;
    session_.AppearIn(announced.notes_folder);
    const fs::path store = StoreOf(announced);
    Say(fmt::format("sluice: writing the stream {}{}", Quoted(announced.stream),
                    has_archive ? ", for " + Quoted(store.native()) : ""));
    if (has_archive) archives_.Add(announced.stream, store);
  }

  // A restart may have no further record. But a script may also look at a running model's file.
  void AdoptWhatWasOnlyOpened() {
    for (const auto& [stream, announced] : only_opened_) {
      const auto writes = [&, &stream = stream](const fs::path& other) {
        return netcdf::LaunchFolder(other).IsWriting(stream);
      };
      if (streams_.contains(stream)) continue;
      if (std::ranges::none_of(launch::EntriesStartingWith(announced.notes_folder, "launch-"),
                               writes))
        Adopt(announced, HasWorkForArchive(announced));
    }
  }

  [[nodiscard]] fs::path StoreOf(const netcdf::Announcement& announced) const {
    return fs::path(settings_.archives) / announced.archive;
  }

  // A stream that this launch has only opened may have gone to an earlier launch's folder.
  [[nodiscard]] bool HasWorkForArchive(const netcdf::Announcement& announced) const {
    if (settings_.archives.empty()) return false;
    if (std::error_code unknown; fs::exists(StoreOf(announced), unknown) || unknown) return true;
    const std::string group = netcdf::ArchiveGroupOf(settings_.archive_options);
    const Result<ClusterStatus> status = client_.GetStatus(settings_.patience);
    return !status || std::ranges::any_of(status->buffers, [&](const BufferStatus& step) {
      return step.stream == announced.stream &&
             std::ranges::count(step.lagging, group, &LaggingGroup::name) > 0;
    });
  }

  [[nodiscard]] Status EndStreams() {
    AdoptWhatWasOnlyOpened();
    Status status = CheckTiles();
    for (auto name = streams_.begin(); status && name != streams_.end(); ++name) {
      status = client_.CloseStream(*name, settings_.patience);
    }
    return status;
  }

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

  const Client& client_;
  const netcdf::Settings& settings_;
  LayerSession& session_;
  LaunchArchives archives_;
  std::set<std::string> streams_;
  std::map<std::string, netcdf::Announcement> only_opened_;
  bool was_told_to_stop_ = false;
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
  const std::string archives_group = netcdf::ArchiveGroupOf(settings.archive_options);
  if (!archive_.empty()) groups.push_back(archives_group + ":1");
  for (const std::string& typed : groups) {
    const Result<ConsumerGroup> group = ParseGroup(typed);
    if (!group) return Fail(group.error());
    if (std::ranges::count(settings.consumers, group->name, &ConsumerGroup::name) > 0) {
      return Fail(Code::kInvalidArgument, "the group {} is named twice{}", Quoted(group->name),
                  group->name == archives_group ? ". --archive names it by itself" : "");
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
    if (!reader) return Report(Fail(reader.error()));
    const int exit_code = AwaitCommand(*reader, [] {}).exit_code;
    return exit_code != kDone ? exit_code : Report((*session)->CheckWereRead(command.front()));
  }
  const Result<Client> client = Client::Connect(
      {settings->cluster_file, std::min(patience_, kDefaultTimeout), HasHeldSignal});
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
  if (const Status sent = DeliverEarlierRecords(*settings, folder); !sent) return Report(sent);
  const fs::file_time_type began = fs::last_write_time(folder.path());

  Result<Child> child = StartWithLayer(**session, *settings, command, *client);
  if (!child) return Report(Fail(child.error()));
  Attendant attendant(*client, *settings, **session);
  const int exit_code = attendant.Attend(*child);
  if (std::error_code error; HasHeldRecords(*settings) ||
                             (exit_code == kDone && fs::exists(folder.WithheldFolder(), error))) {
    Result<Child> delivery = StartDelivery(**session, *settings, exit_code == kDone);
    if (!delivery || attendant.Attend(*delivery) != kDone) folder.Spoil();
  }
  const LaunchReport report = ReportOn(folder, *settings, began, exit_code == kDone);
  const bool is_saved = attendant.Finish(exit_code == kDone && !report.cut_short);
  for (const std::string& line : report.lines) Say("sluice: " + line);
  if (exit_code != kDone) return exit_code;
  const bool has_read = Report((*session)->CheckWereRead(command.front())) == kDone;
  return is_saved && has_read && !report.has_failed ? kDone : kFailed;
}

}  // namespace sluice::cli
