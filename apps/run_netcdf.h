// `sluice run --netcdf`: starts the command with the netCDF layer, and stays to see its results
// saved.
#pragma once

#include "command.h"
#include "settings/launch.h"

namespace sluice::cli {

class NetcdfLaunch {
 public:
  void Define(CLI::App& app);
  // Ends the command as wrong usage if it has only the options that go with that.
  [[nodiscard]] bool IsAsked() const;
  [[nodiscard]] bool OnlyReads() const;
  // Gives the exit code.
  [[nodiscard]] int Run(const std::string& run, const std::vector<std::string>& command) const;

 private:
  [[nodiscard]] Result<netcdf::Settings> SettingsFor(const std::string& run) const;

  std::vector<std::string> patterns_;
  std::string rules_file_;
  std::vector<std::string> consumers_;
  std::string archive_;
  std::string archive_options_;
  bool keeps_files_ = false;
  std::string cluster_file_;
  Timeout patience_ = 30min;
  std::vector<const CLI::Option*> dependents_;
};

}  // namespace sluice::cli
