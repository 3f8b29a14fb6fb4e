// `sluice bench`
#pragma once

#include <CLI/CLI.hpp>

namespace sluice {

// `exit_code` is set when the command has run.
void AddBenchCommand(CLI::App& app, int& exit_code);

}  // namespace sluice
