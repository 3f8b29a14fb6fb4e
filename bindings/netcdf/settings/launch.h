// What `sluice run --netcdf` and the layer in its processes tell each other. They do so through a
// folder, which lasts for one launch.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "io/descriptor.h"
#include "settings/rules.h"
#include "sluice/model.h"

namespace sluice::netcdf {

// They name that folder. There are three for the same reason as for a run's name.
inline constexpr std::array kLaunchVariables{"SLUICE_NETCDF", "OMPI_SLUICE_NETCDF",
                                             "SLURM_SLUICE_NETCDF"};

// The group that `sluice archive` is, with those options.
[[nodiscard]] std::string ArchiveGroupOf(const std::vector<std::string>& options);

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

// A stream whose file a process has opened for writing.
struct Announcement {
  std::string stream;
  std::string archive;  // Its store's path within the folder of archives.
  std::string notes_folder{};
  bool puts = false;  // Otherwise the program may only look at the file.
};

// What the user is to hear of a file when the launch has ended. It replaces the last of its topic
// and process.
struct Remark {
  // kRealFile: it matches, but was opened for writing as it is. The text is its stamp.
  enum class Weight : std::uint8_t { kNone, kRealFile, kWarning, kFailure };

  std::string topic;
  std::string path;
  std::string pattern;
  Weight weight = Weight::kNone;
  std::string text{};
};

// A launch has failed unless its folder proves the opposite. That takes a file which any failure
// deletes, since deleting needs no room, and no mark, such as each open file has.
class LaunchFolder {
 public:
  struct Outcome {
    bool is_sound = false;
    std::vector<Remark> remarks{};  // The last of each topic and process. They only explain.
  };

  explicit LaunchFolder(fs::path path) : path_(std::move(path)) {}

  [[nodiscard]] const fs::path& path() const { return path_; }

  // Has what it takes to deliver the records that wait for their programs to go on.
  [[nodiscard]] fs::path WithheldFolder() const { return path_ / "withheld"; }

  // For this account alone. While what it gives is open, other launches see that this one runs.
  [[nodiscard]] Result<io::Descriptor> Create(const Settings& settings) const;
  [[nodiscard]] Result<Settings> ReadSettings() const;

  [[nodiscard]] Status Announce(const Announcement& announcement) const;
  // Gives each once, unless it is announced again.
  [[nodiscard]] Result<std::vector<Announcement>> TakeAnnouncements() const;

  // For another launch's folder. One that was killed has left it behind, and writes nothing.
  [[nodiscard]] bool IsRunning() const;
  [[nodiscard]] bool IsWriting(const std::string& stream) const;

  // `process` is a name that no other process has. A failure is a mark, which the next lighter
  // remark of its topic removes. One that cannot be written spoils the launch.
  [[nodiscard]] Status Tell(const std::string& process, const Remark& remark) const;
  // Removes such a mark, with no remark. So any process may, for a name that they share.
  void Unmark(const std::string& process, const std::string& topic) const;
  // Nothing takes that back.
  void Spoil() const;
  // It ends the launch first. So a process that leaves its mark and then asks HasEnded is either
  // seen here, or told so.
  [[nodiscard]] Result<Outcome> End() const;
  [[nodiscard]] bool HasEnded() const;

 private:
  fs::path path_;
};

// It changes when the file is written or replaced. Empty if there is none.
[[nodiscard]] std::string StampOf(const fs::path& path);
// Has the first records that programs hold on disk, by the ids of their files.
[[nodiscard]] fs::path HeldFolder(const Settings& settings);
// Where a file that is kept has its stub.
[[nodiscard]] fs::path StubBeside(const fs::path& kept);

// Whether the file at `path` only stands for a stream. CDO and xarray look at a file's first four
// bytes themselves, so those are of a classic file.
inline constexpr std::string_view kStubMagic = "CDF\001SLU";
[[nodiscard]] bool BeginsWith(const fs::path& path, std::string_view magic);
[[nodiscard]] inline bool IsStub(const fs::path& path) { return BeginsWith(path, kStubMagic); }

}  // namespace sluice::netcdf
