#include "run_report.h"

#include <deque>
#include <set>

#include "launch/data_folder.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;

// A job's folder may hold millions of files, on a file system that lists them slowly.
constexpr std::size_t kMostEntries = 50'000;
constexpr std::size_t kMostLines = 200;

// Its stub is written as it is opened and closed, so an older one counts only if it may be open.
bool IsKeptByAnotherLaunch(const fs::path& path, const netcdf::Settings& settings,
                           fs::file_time_type began) {
  const fs::path stub = netcdf::StubBeside(path);
  const auto is_another = [&](const fs::path& launch) {
    return !launch.native().ends_with(settings.launch);
  };
  const auto has_another = [&](const fs::path& folder) {
    return std::ranges::any_of(launch::EntriesStartingWith(folder, "launch-"), is_another);
  };
  std::error_code error;
  return netcdf::IsStub(stub) &&
         (fs::last_write_time(stub, error) >= began || has_another(stub.parent_path()) ||
          has_another(netcdf::OwnFolderIn(settings.folder)));
}

// The real files that match, nearest first, in those folders and below them.
std::set<fs::path> Escapes(const netcdf::Settings& settings, fs::file_time_type began,
                           const std::set<std::string>& diverted) {
  std::deque<fs::path> folders{settings.folder};
  for (const netcdf::Rule& rule : settings.rules) {
    const fs::path plain = rule.pattern.substr(0, rule.pattern.find_first_of("*?["));
    if (plain.is_absolute()) folders.push_front(plain.parent_path());
  }
  std::set<fs::path> seen;
  std::set<fs::path> found;
  for (std::size_t entries = 0; !folders.empty() && entries < kMostEntries; folders.pop_front()) {
    if (!seen.insert(folders.front()).second) continue;
    std::error_code error;
    for (fs::directory_iterator each(folders.front(), error), end; each != end;
         each.increment(error), ++entries) {
      const fs::path& path = each->path();
      if (!each->is_symlink(error) && each->is_directory(error)) {
        if (!path.filename().native().starts_with('.') && path.extension() != ".zarr")
          folders.push_back(path);
      } else if (settings.RuleFor(path) != nullptr && each->last_write_time(error) >= began &&
                 !netcdf::IsStub(path)) {
        // One that was kept and then renamed looks just like an escape.
        const bool is_kept = diverted.contains(path) ? settings.keeps_files
                                                     : IsKeptByAnotherLaunch(path, settings, began);
        if (!is_kept) found.insert(path);
      }
    }
  }
  return found;
}

}  // namespace

LaunchReport ReportOn(const netcdf::LaunchFolder& folder, const netcdf::Settings& settings,
                      fs::file_time_type began, bool has_succeeded) {
  using Weight = netcdf::Remark::Weight;
  Result<netcdf::LaunchFolder::Outcome> outcome = folder.End();
  if (!outcome) return {{outcome.error().message}, true, true};
  std::vector<netcdf::Remark>& remarks = outcome->remarks;
  std::ranges::stable_sort(remarks, std::greater(), &netcdf::Remark::weight);

  LaunchReport report{.cut_short = !outcome->is_sound};
  if (report.cut_short && (remarks.empty() || remarks.front().weight != Weight::kFailure)) {
    report.lines.push_back(fmt::format(
        "a file has failed, and its program could not leave word of it in {}. See that program's "
        "output, and whether the disk is full",
        Quoted(folder.path().parent_path().native())));
  }
  std::set<fs::path> real;
  std::set<std::string> diverted;
  std::set<std::string> matched;
  std::set<std::string> said;  // Many ranks may tell the same.
  for (const netcdf::Remark& remark : remarks) {
    if (remark.weight == Weight::kRealFile) {
      if (netcdf::StampOf(remark.path) != remark.text) real.insert(remark.path);
      continue;
    }
    diverted.insert(remark.path);
    matched.insert(remark.pattern);
    if (remark.weight == Weight::kNone) continue;
    std::string line = fmt::format("{} {}", Quoted(remark.path), remark.text);
    if (said.insert(line).second) report.lines.push_back(std::move(line));
  }
  report.has_failed = report.cut_short || matched.empty();
  real.merge(Escapes(settings, began, diverted));
  for (const fs::path& path : real) {
    matched.insert(settings.RuleFor(path)->pattern);
    report.has_failed = true;
    report.lines.push_back(fmt::format(
        "{} is a real file, and did not go to Sluice. It was there before or written under another "
        "name, or its program links netCDF statically, or did not get $LD_PRELOAD from its "
        "launcher",
        Quoted(path.native())));
  }
  if (const std::size_t lines = report.lines.size(); lines > kMostLines) {
    report.lines.resize(kMostLines);
    report.lines.push_back(fmt::format("and {} more", lines - kMostLines));
  }
  for (const netcdf::Rule& rule : settings.rules) {
    if (matched.contains(rule.pattern) || !has_succeeded) continue;
    report.lines.push_back(fmt::format(
        "no file that matches {} went to Sluice. Check the pattern, and that the program gets "
        "$LD_PRELOAD and links netCDF dynamically",
        Quoted(rule.pattern)));
  }
  return report;
}

}  // namespace sluice::cli
