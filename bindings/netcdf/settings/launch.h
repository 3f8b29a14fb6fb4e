// What `sluice run --netcdf` and the layer in its processes tell each other. They do so through a
// folder, which lasts for one launch.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "settings/rules.h"
#include "sluice/model.h"

namespace sluice::netcdf {

// They name that folder. There are three for the same reason as for a run's name.
inline constexpr std::array kLaunchVariables{"SLUICE_NETCDF", "OMPI_SLUICE_NETCDF",
                                             "SLURM_SLUICE_NETCDF"};

struct Settings {
  std::string launch;  // Unlike the run's name, it is never used again.
  std::string run;
  std::string folder;          // In which the launch began.
  std::string cluster_file{};  // Empty if only archives can be read.
  std::string cluster{};       // As dataset::ClusterName. Empty if nothing is written.
  Timeout patience{};
  std::vector<Rule> rules{};
  std::vector<ConsumerGroup> consumers{};
  bool keeps_files = false;
  std::string archives{};  // Their folder, if there are any.
  std::vector<std::string> archive_options{};

  // The first that matches, or null.
  [[nodiscard]] const Rule* RuleFor(const fs::path& absolute) const;
};

// A stream that a process has begun to write.
struct Announcement {
  std::string stream;
  std::string archive;  // Its store's path within the folder of archives.
};

// What the user is to hear of a file when the launch has ended. It replaces the last of its topic.
struct Remark {
  enum class Weight : std::uint8_t { kNone, kWarning, kFailure };

  std::string topic;
  std::string path;
  std::string pattern;
  Weight weight = Weight::kNone;
  std::string text{};
};

class LaunchFolder {
 public:
  explicit LaunchFolder(fs::path path) : path_(std::move(path)) {}

  [[nodiscard]] const fs::path& path() const { return path_; }

  [[nodiscard]] Status Write(const Settings& settings) const;
  [[nodiscard]] Result<Settings> ReadSettings() const;

  [[nodiscard]] Status Announce(const Announcement& announcement) const;
  // Gives each once, unless it is announced again.
  [[nodiscard]] Result<std::vector<Announcement>> TakeAnnouncements() const;

  // `process` is a name that no other process has.
  [[nodiscard]] Status Add(const std::string& process, const Remark& remark) const;
  // The last of each topic and process.
  [[nodiscard]] Result<std::vector<Remark>> Remarks() const;

 private:
  fs::path path_;
};

// Whether the file at `path` only stands for a stream. CDO and xarray look at a file's first four
// bytes themselves, so those are of a classic file.
inline constexpr std::string_view kStubMagic = "CDF\001SLU";
[[nodiscard]] bool BeginsWith(const fs::path& path, std::string_view magic);
[[nodiscard]] inline bool IsStub(const fs::path& path) { return BeginsWith(path, kStubMagic); }

}  // namespace sluice::netcdf
