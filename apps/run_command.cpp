// run: gives one launch a name, and becomes its command.
#include <algorithm>
#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "base/text.h"
#include "client/run_variables.h"
#include "connection.h"
#include "netcdf_tools.h"
#include "run_netcdf.h"
#include "run_process.h"

namespace sluice::cli {
namespace {

// Every launch of the job would inherit the name, and so would its start after a requeue.
bool SubmitsAJob(const std::filesystem::path& program) {
  constexpr std::array<std::string_view, 3> kSubmitters{"sbatch", "qsub", "bsub"};
  return std::ranges::count(kSubmitters, program.filename().string()) > 0;
}

class Launch {
 public:
  void Define(CLI::App& app) {
    app.add_option("--name", name_,
                   "The name of a run that exists, for a rank that is restarted alone or a launch "
                   "that continues another [default: a new one, whatever $SLUICE_RUN says]")
        ->type_name("NAME")
        ->check(NotEmpty());
    netcdf_.Define(app);
    TakeWordsAsTheyAre(
        app.add_option("COMMAND", command_,
                       "After --, one launch, such as `srun ./model`, or one script of puts. "
                       "Never a whole job script"))
        ->required();
    app.positionals_at_end();  // Even without --, the command's own --name is not ours.
  }

  // Replacing this process leaves the signals, the terminal and the exit code to the command.
  Status Run() {
    if (name_.size() > kMaxNameBytes) {
      RequireUsage(Fail(Code::kTooLarge, "--name is over {} bytes long", kMaxNameBytes));
    }
    if ((name_.empty() || netcdf_.IsAsked()) && SubmitsAJob(command_.front())) {
      RequireUsage(Fail(Code::kInvalidArgument,
                        "that would give one name to all of a job's launches. Put `sluice run --` "
                        "before each launch in the job's script instead"));
    }
    const std::string name = name_.empty() ? DrawRunName() : name_;
    const std::string inherited = client::RunNameInEnvironment();
    const bool replaces = !inherited.empty() && inherited != name;
    if (!netcdf_.OnlyReads()) {
      Say(fmt::format("sluice: this run is {}{}", Quoted(name),
                      replaces ? ", not the inherited " + Quoted(inherited) : ""));
    }
    for (const char* const variable : client::kRunVariables) ::setenv(variable, name.c_str(), 1);

    if (netcdf_.IsAsked()) throw CLI::RuntimeError(netcdf_.Run(name, command_));
    throw CLI::RuntimeError(Become(command_));
  }

 private:
  std::string name_;
  NetcdfLaunch netcdf_;
  std::vector<std::string> command_;
};

}  // namespace

void AddRunCommand(const CommandGroup& group) {
  group.Add<Launch>("run", "Run one launch of a model, under a name that all its ranks share");
  AddLayerCommands(group);
}

}  // namespace sluice::cli
