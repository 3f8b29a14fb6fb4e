#include "settings/launch.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <ranges>

namespace sluice::netcdf {
namespace {

constexpr std::string_view kSettings = "settings";
constexpr std::string_view kStreams = "streams";
constexpr std::string_view kRemarks = "remarks";

std::vector<fs::path> FinishedFilesIn(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(folder, missing)) {
    if (!entry.path().filename().native().starts_with(".draft-")) paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

const Rule* Settings::RuleFor(const fs::path& absolute) const {
  const auto found =
      std::ranges::find_if(rules, [&](const Rule& rule) { return rule.Matches(absolute, folder); });
  return found == rules.end() ? nullptr : &*found;
}

Status LaunchFolder::Write(const Settings& settings) const {
  return WriteItems(path_ / kSettings, std::vector{settings}, Writing::kReplace);
}

Result<Settings> LaunchFolder::ReadSettings() const {
  Result<std::vector<Settings>> read = ReadItems<Settings>(path_ / kSettings);
  if (!read) return Fail(read.error());
  if (!read->empty()) return std::move(read->front());
  return Fail(Code::kInvalidArgument,
              "this process cannot see {}. Start `sluice run` in a folder that all hosts share, "
              "and let its command wait for the programs that it starts",
              Quoted(path_.native()));
}

Status LaunchFolder::Announce(const Announcement& announcement) const {
  return WriteItems(path_ / kStreams / FileNameFor(announcement.stream), std::vector{announcement},
                    Writing::kReplace);
}

Result<std::vector<Announcement>> LaunchFolder::TakeAnnouncements() const {
  std::vector<Announcement> all;
  for (const fs::path& path : FinishedFilesIn(path_ / kStreams)) {
    const auto read = ReadItems<Announcement>(path);
    if (!read) return Fail(read.error());
    all.insert(all.end(), read->begin(), read->end());
    std::error_code ignored;
    fs::remove(path, ignored);
  }
  return all;
}

Status LaunchFolder::Add(const std::string& process, const Remark& remark) const {
  return WriteItems(path_ / kRemarks / process, std::vector{remark}, Writing::kAppend);
}

Result<std::vector<Remark>> LaunchFolder::Remarks() const {
  std::vector<Remark> all;
  for (const fs::path& path : FinishedFilesIn(path_ / kRemarks)) {
    const auto read = ReadItems<Remark>(path);
    if (!read) return Fail(read.error());
    std::map<std::string, Remark> last;
    for (const Remark& remark : *read) last[remark.topic] = remark;
    std::ranges::copy(std::views::values(last), std::back_inserter(all));
  }
  std::ranges::stable_sort(all, {}, &Remark::path);
  return all;
}

bool BeginsWith(const fs::path& path, std::string_view magic) {
  std::error_code error;
  if (!fs::is_regular_file(path, error)) return false;
  std::string start(magic.size(), '\0');
  std::ifstream(path).read(start.data(), std::ssize(start));
  return start == magic;
}

}  // namespace sluice::netcdf
