// A record that was closed short, but in good order, waits until its program goes on. Any process
// of the launch can show that, so the one that closed it leaves what the seal needs in the launch's
// folder. That counts while it lives, or once it has been ended by SIGTERM, as a pool ends its
// workers. It does not count after any other end, which may be that process's own failure, nor
// after SIGTERM for a rank of an MPI job, which is how that job's failure reaches it.
#pragma once

#include "io/descriptor.h"
#include "layer/notes.h"
#include "settings/launch.h"

namespace sluice::netcdf {

class Process;

// One rank's part of such a record.
struct Withheld {
  std::string closer{};  // As Process::name.
  std::string stream{};
  Rank rank = 0;
  Step step = 0;
  std::uint64_t fingerprint = 0;  // The step's.
  std::uint64_t fixed = 0;        // As ArchiveCalls::Withhold gives it.
  std::string notes{};            // Their path, unless another rank writes them.
  Remark delivered{};             // It takes back the closer's word of failure.
};

// Tells the launch's other processes whether this one lives, and whether SIGTERM has ended it.
class LifeSign {
 public:
  [[nodiscard]] static Result<LifeSign> Of(const Process& process);

 private:
  explicit LifeSign(io::Descriptor file) : file_(std::move(file)) {}

  io::Descriptor file_;
};

// The file that has a Withheld. It is locked for as long as this lasts.
class WithheldFile {
 public:
  [[nodiscard]] static fs::path FolderOf(const LaunchFolder& launch, const fs::path& notes);
  [[nodiscard]] static std::string NameOf(const std::string& closer, Rank rank);
  // None if that part has been delivered.
  [[nodiscard]] static Result<std::optional<WithheldFile>> Take(const fs::path& path);

  [[nodiscard]] Status Remove() const;

 private:
  WithheldFile(fs::path path, io::Descriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  fs::path path_;
  io::Descriptor lock_;
};

// What other processes withhold of the file that has those notes, or of any.
[[nodiscard]] Status DeliverWithheld(Process& process, const fs::path& notes);
[[nodiscard]] Status DeliverAllWithheld(Process& process);
// For a reader that names a stream, or a file for its stream.
[[nodiscard]] Status DeliverWithheldOf(Process& process, const std::string& name);
// What terminated processes have left, which would hold its room until the command ends.
[[nodiscard]] Status DeliverAbandoned(Process& process);

}  // namespace sluice::netcdf
