// export and import.

#include "archive/archive.h"
#include "base/text.h"
#include "connection.h"

namespace sluice::cli {
namespace {

// What the two have in common.
struct Transfer {
  void Define(CLI::App& app, const char* flag) {
    app.add_option("STREAM", streams, "Only these streams [default: all]")->check(NotEmpty());
    app.add_option(flag, folder, "The export's folder")->required()->check(NotEmpty());
    app.add_option("--threads", threads, "Each moves 32 MiB at a time")
        ->capture_default_str()
        ->transform(Number(1, 64));
    connection.Define(app);
  }

  [[nodiscard]] archive::Options Start() {
    return {connection.Start(), threads, connection.Patience(), [](const std::string& line) {
              fmt::print("{}\n", Escaped(line));
              std::fflush(stdout);
            }};
  }

  Connection connection;
  std::string folder;
  std::set<std::string> streams;
  std::size_t threads = archive::Options{}.threads;
};

class Export {
 public:
  void Define(CLI::App& app) { transfer_.Define(app, "--to"); }

  Status Run() { return archive::Export(transfer_.folder, transfer_.streams, transfer_.Start()); }

 private:
  Transfer transfer_;
};

class Import {
 public:
  void Define(CLI::App& app) {
    transfer_.Define(app, "--from");
    app.add_flag("--skip-gaps", skip_gaps_, "Go on past a step that is missing or damaged");
  }

  Status Run() {
    return archive::Import(transfer_.folder, transfer_.streams,
                           skip_gaps_ ? archive::AtGap::kGoOn : archive::AtGap::kStop,
                           transfer_.Start());
  }

 private:
  Transfer transfer_;
  bool skip_gaps_ = false;
};

}  // namespace

void AddArchiveCommands(const CommandGroup& group) {
  group.Add<Export>("export", "Save the unreleased steps in a folder, as Zarr, and verify them");
  group.Add<Import>("import", "Put the steps of an export into this cluster");
}

}  // namespace sluice::cli
