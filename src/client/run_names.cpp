#include "client/run_names.h"

#include <fmt/format.h>
#include <unistd.h>

#include <random>

#include "client/run_variables.h"
#include "sluice/client.h"

namespace sluice {
namespace {

std::uint64_t DrawNumber() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

}  // namespace

std::string DrawRunName() { return fmt::format("run-{:016x}", DrawNumber()); }

core::RunName client::RunNameOfScript(const std::string& given) {
  const std::string name = given.empty() ? RunNameInEnvironment() : given;
  return {name, name.empty()};
}

// A child of fork() is another process. The name is short enough to take no block of the ledger's.
core::RunName client::RunNameOfProcess(const std::string& given) {
  static const std::uint64_t drawn = DrawNumber();
  constexpr std::uint64_t kNames = std::uint64_t{1} << 40;
  core::RunName run = RunNameOfScript(given);
  if (run.unnamed) run.name = fmt::format("lone-{:010x}", (drawn + ::getpid()) % kNames);
  return run;
}

}  // namespace sluice
