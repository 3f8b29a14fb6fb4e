#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "base/text.h"
#include "command.h"
#include "io/threads.h"

namespace sluice::cli {
namespace {

// Shows an option's type by its transform's name alone: SIZE, not UINT:SIZE.
class HelpFormatter : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    const std::string type = option->get_type_name();
    const std::string shown =
        option->nonpositional() && !type.empty() && option->get_expected() != 0
            ? " " + type.substr(type.find(':') + 1)
            : "";
    return option->get_required() && option->nonpositional() ? shown + " (required)" : shown;
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    if (option->get_default_str().empty()) return option->get_description();
    return fmt::format("{} [default: {}]", option->get_description(), option->get_default_str());
  }
};

int ReportWrongUsage(const CLI::App& program, const CLI::ParseError& error) {
  const std::vector<CLI::App*> chosen = program.get_subcommands();
  std::vector<std::string> unknown = program.remaining(/*recurse=*/true);
  std::erase(unknown, "--");
  // A mistyped name explains more than the missing option or command that follows from it.
  const std::string cause =
      unknown.empty() ? error.what() : fmt::format("did not expect {}", Quoted(unknown.front()));
  Say(fmt::format("sluice: {}\nSee `sluice {}--help`.", Escaped(cause),
                  chosen.empty() ? "" : chosen.front()->get_name() + " "));
  return kWrongUsage;
}

// The next file to be opened would otherwise stand in for one that is closed. Using it still fails.
void HoldClosedStandardStreams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0)
      ::open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

int Main(int count, char** arguments) {
  HoldClosedStandardStreams();
  io::UseOwnStackSize();
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails, and the message names the file.
  std::signal(SIGCHLD, SIG_DFL);  // While it is ignored, no child can be waited for.
  CLI::App program("Staging buffers between a simulation and its analysis.", "sluice");
  program.formatter(std::make_shared<HelpFormatter>());
  program.set_version_flag("--version", fmt::format("sluice {}", Version()));
  program.require_subcommand(1);
  program.add_option_function<std::string>(
      "--cluster", [](const std::string& file) { ::setenv("SLUICE_CLUSTER", file.c_str(), 1); },
      "The cluster's file [default: $SLUICE_CLUSTER]");

  int exit_code = kDone;
  AddClusterCommands({program, "A cluster on one machine", exit_code});
  AddNodeCommands({program, "A cluster on many", exit_code});
  AddRunCommand({program, "Steps", exit_code});
  AddDataCommands({program, "Steps", exit_code});
  AddStatsCommand({program, "Steps", exit_code});
  const CommandGroup joining{program, "Readers that the model does not name", exit_code};
  AddSubscriptionCommands(joining);
  AddWorkCommand(joining);
  AddStreamCommands({program, "Ends of streams, and ways out of a backlog", exit_code});
  AddArchiveCommands({program, "Steps that outlive their cluster", exit_code});
  const CommandGroup watching(program, "Watching and measuring", exit_code);
  AddStatusCommands(watching);
  AddBenchCommand(watching);
  AddCheckCommand(watching);
  program.get_formatter()->column_width(32);

  try {
    program.parse(count, arguments);
  } catch (const CLI::Success& help_or_version) {
    return program.exit(help_or_version);
  } catch (const CLI::RuntimeError& chosen) {
    return chosen.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return ReportWrongUsage(program, error);
  }
  if (std::fflush(stdout) != 0) return Report(Fail(Code::kSystem, "cannot write the output"));
  return exit_code;
}

}  // namespace
}  // namespace sluice::cli

int main(int count, char** arguments) {
  using namespace sluice;
  try {
    return cli::Main(count, arguments);
  } catch (const std::exception& error) {
    return cli::Report(Fail(Code::kSystem, "{}", error.what()));
  }
}
