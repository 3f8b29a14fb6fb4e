#include "settings/launch.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <map>
#include <ranges>

#include "io/descriptor.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

constexpr std::string_view kSettings = "settings";
constexpr std::string_view kStreams = "streams";
constexpr std::string_view kTaken = "taken";  // Announcements of puts, once they have been read.
constexpr std::string_view kRemarks = "remarks";
constexpr std::string_view kRunning = "running";
constexpr std::string_view kMarks = "marks";
// It lies among the marks, since NFS may remember a name but lists a folder afresh.
constexpr std::string_view kSound = "sound";

Result<std::vector<fs::path>> FinishedFilesIn(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); each != end(each); each.increment(error)) {
    if (!each->path().filename().native().starts_with(".draft-")) paths.push_back(each->path());
  }
  if (error) return Fail(wire::FileError("read", folder, error.value()));
  return paths;
}

std::string NameOfAnnouncement(const std::string& stream, bool puts) {
  return FileNameFor(stream) + (puts ? ".puts" : "");
}

}  // namespace

std::string ArchiveGroupOf(const std::vector<std::string>& options) {
  constexpr std::string_view kJoined = "--group=";
  for (std::size_t place = 0; place < options.size(); ++place) {
    if (options[place].starts_with(kJoined)) return options[place].substr(kJoined.size());
    if (options[place] == "--group" && place + 1 < options.size()) return options[place + 1];
  }
  return "archive";
}

const Rule* Settings::RuleFor(const fs::path& absolute) const {
  const auto found =
      std::ranges::find_if(rules, [&](const Rule& rule) { return rule.Matches(absolute, folder); });
  return found == rules.end() ? nullptr : &*found;
}

Result<io::Descriptor> LaunchFolder::Create(const Settings& settings) const {
  for (const fs::path& folder :
       {path_, path_ / kStreams, path_ / kRemarks, path_ / kMarks, path_ / kTaken}) {
    if (::mkdir(folder.c_str(), S_IRWXU) != 0)
      return Fail(wire::FileError("create", folder, errno));
  }
  io::Descriptor running(::open((path_ / kRunning).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!running) return Fail(wire::FileError("create", path_ / kRunning, errno));
  ::flock(running.get(), LOCK_EX | LOCK_NB);  // Some file systems have no locks.
  return WriteBytes(path_ / kMarks / kSound, {}, Writing::kAppend)
      .and_then(
          [&] { return WriteItems(path_ / kSettings, std::vector{settings}, Writing::kReplace); })
      .map([&] { return std::move(running); });
}

// Whoever can rename a folder above it could put in another at any moment, so the settings' owner
// is asked of the open file.
Result<Settings> LaunchFolder::ReadSettings() const {
  const io::Descriptor file(::open((path_ / kSettings).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) {
    return Fail(Code::kInvalidArgument,
                "this process cannot see {}. Start `sluice run` in a folder that all hosts share, "
                "and let its command wait for the programs that it starts",
                Quoted(path_.native()));
  }
  struct stat found {};
  ::fstat(file.get(), &found);
  if (Status own = CheckOwn(path_ / kSettings, found.st_uid); !own) return Fail(own.error());
  Bytes bytes(static_cast<std::size_t>(found.st_size));
  std::ignore = io::Uninterrupted([&] { return ::read(file.get(), bytes.data(), bytes.size()); });
  for (const ByteView frame : FramesOf(bytes)) {
    if (Result<Settings> settings = Decode<Settings>(frame)) return settings;
  }
  return Fail(Code::kSystem, "{} is damaged, or of another release", Quoted(path_.native()));
}

Status LaunchFolder::Announce(const Announcement& announcement) const {
  return WriteItems(path_ / kStreams / NameOfAnnouncement(announcement.stream, announcement.puts),
                    std::vector{announcement}, Writing::kReplace);
}

Result<std::vector<Announcement>> LaunchFolder::TakeAnnouncements() const {
  const auto paths = CheckOwn(path_).and_then([&] { return FinishedFilesIn(path_ / kStreams); });
  if (!paths) return Fail(paths.error());
  std::vector<Announcement> all;
  for (const fs::path& path : *paths) {
    const auto read = ReadItems<Announcement>(path);
    if (!read) return Fail(read.error());
    all.insert(all.end(), read->begin(), read->end());
  }
  std::error_code ignored;
  for (const fs::path& path : *paths) {
    if (path.has_extension()) fs::rename(path, path_ / kTaken / path.filename(), ignored);
    if (!path.has_extension() || ignored) fs::remove(path, ignored);
  }
  return all;
}

bool LaunchFolder::IsRunning() const {
  const io::Descriptor running(::open((path_ / kRunning).c_str(), O_RDONLY | O_CLOEXEC));
  return running && ::flock(running.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool LaunchFolder::IsWriting(const std::string& stream) const {
  if (!IsRunning()) return false;
  const std::string name = NameOfAnnouncement(stream, true);
  std::error_code error;
  return fs::exists(path_ / kStreams / name, error) || fs::exists(path_ / kTaken / name, error);
}

Status LaunchFolder::Tell(const std::string& process, const Remark& remark) const {
  if (HasEnded()) return {};
  const fs::path mark = path_ / kMarks / FileNameFor(process + remark.topic);
  if (remark.weight == Remark::Weight::kFailure) {
    Status marked = WriteItems(mark, std::vector{remark}, Writing::kAppend);
    if (!marked) Spoil();
    return marked;
  }
  Status added = WriteItems(path_ / kRemarks / process, std::vector{remark}, Writing::kAppend);
  // Later ones would be hidden behind one that is cut short, and may be of real files.
  if (!added) Spoil();
  Unmark(process, remark.topic);
  return added;
}

void LaunchFolder::Unmark(const std::string& process, const std::string& topic) const {
  std::error_code stays;
  fs::remove(path_ / kMarks / FileNameFor(process + topic), stays);
}

void LaunchFolder::Spoil() const {
  std::error_code ignored;
  fs::remove(path_ / kMarks / kSound, ignored);
}

// NFS may remember a name, but asks afresh about what is opened.
bool LaunchFolder::HasEnded() const {
  const io::Descriptor running(::open((path_ / kRunning).c_str(), O_RDONLY | O_CLOEXEC));
  return !running && (errno == ENOENT || errno == ESTALE);
}

Result<LaunchFolder::Outcome> LaunchFolder::End() const {
  if (::unlink((path_ / kRunning).c_str()) != 0)
    return Fail(wire::FileError("remove", path_ / kRunning, errno));
  auto paths = CheckOwn(path_).and_then([&] { return FinishedFilesIn(path_ / kMarks); });
  const auto remarks = FinishedFilesIn(path_ / kRemarks);
  if (!paths || !remarks) return Fail(!paths ? paths.error() : remarks.error());
  Outcome outcome{.is_sound = *paths == std::vector{path_ / kMarks / kSound}};
  paths->insert(paths->end(), remarks->begin(), remarks->end());
  for (const fs::path& path : *paths) {
    const auto read = ReadItems<Remark>(path);
    if (!read) return Fail(read.error());
    std::map<std::string, Remark> last;
    for (const Remark& remark : *read) last[remark.topic] = remark;
    std::ranges::copy(std::views::values(last), std::back_inserter(outcome.remarks));
  }
  std::ranges::stable_sort(outcome.remarks, {}, &Remark::path);
  return outcome;
}

std::string StampOf(const fs::path& path) {
  struct stat found {};
  if (::stat(path.c_str(), &found) != 0) return "";
  return fmt::format("{} {} {}.{}", found.st_ino, found.st_size, found.st_mtim.tv_sec,
                     found.st_mtim.tv_nsec);
}

fs::path HeldFolder(const Settings& settings) { return OwnFolderIn(settings.folder) / "held"; }

fs::path StubBeside(const fs::path& kept) {
  return OwnFolderIn(kept.parent_path()) / (FileNameFor(kept.filename().native()) + ".stub");
}

bool BeginsWith(const fs::path& path, std::string_view magic) {
  std::error_code error;
  if (!fs::is_regular_file(path, error)) return false;
  std::string start(magic.size(), '\0');
  std::ifstream(path).read(start.data(), std::ssize(start));
  return start == magic;
}

}  // namespace sluice::netcdf
