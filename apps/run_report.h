// What became of a launch's netCDF files.
#pragma once

#include "settings/launch.h"

namespace sluice::cli {

struct LaunchReport {
  std::vector<std::string> lines{};
  bool cut_short = false;   // A stream may lack values, so it must not be ended.
  bool has_failed = false;  // That, or the launch did not go through Sluice as it was meant to.
};

// Ends the launch. Files that were last written before `began` are no concern of it.
[[nodiscard]] LaunchReport ReportOn(const netcdf::LaunchFolder& folder,
                                    const netcdf::Settings& settings,
                                    std::filesystem::file_time_type began, bool has_succeeded);

}  // namespace sluice::cli
