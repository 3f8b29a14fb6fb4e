#include "run_report.h"

#include <deque>
#include <set>

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;

// A job's folder may hold millions of files, on a file system that lists them slowly.
constexpr std::size_t kMostEntries = 50'000;
constexpr std::size_t kMostLines = 200;

// The real files that match, nearest first, in those folders and below them.
std::vector<fs::path> Escapes(const netcdf::Settings& settings, fs::file_time_type began,
                              const std::set<std::string>& diverted) {
  std::deque<fs::path> folders{settings.folder};
  for (const netcdf::Rule& rule : settings.rules) {
    const fs::path plain = rule.pattern.substr(0, rule.pattern.find_first_of("*?["));
    if (plain.is_absolute()) folders.push_front(plain.parent_path());
  }
  std::set<fs::path> seen;
  std::vector<fs::path> found;
  for (std::size_t entries = 0; !folders.empty() && entries < kMostEntries; folders.pop_front()) {
    if (!seen.insert(folders.front()).second) continue;
    std::error_code error;
    for (fs::directory_iterator each(folders.front(), error), end; each != end;
         each.increment(error), ++entries) {
      const fs::path& path = each->path();
      if (!each->is_symlink(error) && each->is_directory(error)) {
        if (!path.filename().native().starts_with('.') && path.extension() != ".zarr")
          folders.push_back(path);
      } else if (settings.RuleFor(path) != nullptr && !diverted.contains(path) &&
                 each->last_write_time(error) >= began && !netcdf::IsStub(path)) {
        found.push_back(path);
      }
    }
  }
  return found;
}

}  // namespace

LaunchReport ReportOn(const netcdf::LaunchFolder& folder, const netcdf::Settings& settings,
                      fs::file_time_type began, bool has_succeeded) {
  using Weight = netcdf::Remark::Weight;
  Result<std::vector<netcdf::Remark>> remarks = folder.Remarks();
  if (!remarks) return {{remarks.error().message}, true, true};

  std::ranges::stable_sort(*remarks, std::greater(), &netcdf::Remark::weight);

  LaunchReport report;
  std::set<std::string> diverted;
  std::set<std::string> matched;
  std::set<std::string> said;  // Many ranks may tell the same.
  for (const netcdf::Remark& remark : *remarks) {
    diverted.insert(remark.path);
    matched.insert(remark.pattern);
    if (remark.weight == Weight::kNone) continue;
    std::string line = fmt::format("{} {}", Quoted(remark.path), remark.text);
    if (said.insert(line).second) report.lines.push_back(std::move(line));
    report.cut_short |= remark.weight == Weight::kFailure;
  }
  report.has_failed = report.cut_short || matched.empty();
  // With --keep-files, one that was diverted and then renamed looks just the same.
  for (const fs::path& path : Escapes(settings, began, diverted)) {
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
