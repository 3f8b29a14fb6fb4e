// export, import and prune.

#include <charconv>
#include <cstdlib>

#include <boost/algorithm/string/erase.hpp>

#include "archive/archive.h"
#include "base/text.h"
#include "connection.h"

namespace sluice::cli {
namespace {

// "I/N", or "slurm" for this task of an srun.
archive::Part ParsePart(const std::string& typed) {
  std::string text = boost::erase_all_copy(typed, " ");
  if (text == "slurm") {
    const char* const task = std::getenv("SLURM_PROCID");
    const char* const tasks = std::getenv("SLURM_STEP_NUM_TASKS");
    if (task == nullptr || tasks == nullptr) {
      throw CLI::ValidationError("--part slurm needs a command that srun started");
    }
    text = fmt::format("{}/{}", task, tasks);
  }
  archive::Part part{.count = 0};
  const char* const end = text.data() + text.size();
  const auto [slash, error] = std::from_chars(text.data(), end, part.index);
  if (error == std::errc() && *slash == '/' &&
      std::from_chars(slash + 1, end, part.count).ptr == end && part.index < part.count &&
      part.count <= kMaxRanks) {
    return part;
  }
  throw CLI::ValidationError(
      fmt::format("--part: {} is neither slurm nor I/N, with I from 0 to N - 1 and N at most {}",
                  Quoted(typed), kMaxRanks));
}

void Tell(const std::string& line) {
  fmt::print("{}\n", Escaped(line));
  std::fflush(stdout);
}

// What an export and an import have in common.
struct Transfer {
  void Define(CLI::App& app, const char* flag) {
    app.add_option("STREAM", streams, "Only these streams [default: all]")->check(NotEmpty());
    app.add_option(flag, folder, "The export's folder")->required()->check(NotEmpty());
    app.add_option("--threads", threads, "Each moves 32 MiB at a time")
        ->capture_default_str()
        ->transform(Number(1, 64));
    app.add_option_function<std::string>(
           "--part", [this](const std::string& typed) { part = ParsePart(typed); },
           "Share the work: I/N for the Ith of N processes, from 0, or slurm for those of an srun")
        ->type_name("PART");
    connection.Define(app);
  }

  [[nodiscard]] archive::Options Start() {
    return {connection.Start(), threads, connection.Patience(), Tell, part};
  }

  Connection connection;
  std::string folder;
  std::set<std::string> streams;
  std::size_t threads = archive::Options{}.threads;
  archive::Part part;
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
    app.add_flag("--skip-gaps", choices_.skip_gaps, "Go on past a step that is missing or damaged");
    app.add_flag("--keep-open", choices_.keep_open,
                 "Close no stream, since a model will go on with it");
    CLI::Option* const restore = app.add_flag(
        "--restore", choices_.restore,
        "Take rewound steps too, and rewind a stream to the first step that the cluster has lost");
    app.add_option("--of-attempt", choices_.attempt,
                   "Take the rewound steps that this attempt put, though a later one has gone on")
        ->transform(Number(0, UINT32_MAX))
        ->needs(restore);
  }

  Status Run() {
    return archive::Import(transfer_.folder, transfer_.streams, choices_, transfer_.Start());
  }

 private:
  Transfer transfer_;
  archive::ImportChoices choices_;
};

class Prune {
 public:
  void Define(CLI::App& app) {
    app.add_option("STREAM", streams_, "Only these streams [default: all]")->check(NotEmpty());
    app.add_option("--from", folder_, "The export's folder")->required()->check(NotEmpty());
  }

  Status Run() { return archive::Prune(folder_, streams_, {.tell = Tell}); }

 private:
  std::string folder_;
  std::set<std::string> streams_;
};

}  // namespace

void AddArchiveCommands(const CommandGroup& group) {
  group.Add<Export>("export", "Save the unreleased steps in a folder, as Zarr, and verify them");
  group.Add<Import>("import", "Put the steps of an export into this cluster");
  group.Add<Prune>("prune", "Delete an export's steps that a rewind has discarded");
}

}  // namespace sluice::cli
