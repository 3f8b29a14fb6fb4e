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

// A child of fork() is another process. The name is short enough to take no block of the ledger's.
core::RunName client::RunNameOfProcess(const std::string& given) {
  static const std::uint64_t drawn = DrawNumber();
  constexpr std::uint64_t kNames = std::uint64_t{1} << 40;
  const std::string name = given.empty() ? RunNameInEnvironment() : given;
  if (!name.empty()) return {name};
  return {fmt::format("lone-{:010x}", (drawn + ::getpid()) % kNames), true};
}

}  // namespace sluice
