// Options that several of the commands which set up a cluster have in common.
#pragma once

#include "base/striping.h"
#include "command.h"
#include "launch/safeguard.h"
#include "node/node.h"
#include "wire/cluster_file.h"

namespace sluice::cli {

template <class Count>
CLI::Option* AddNodeCount(CLI::App& app, Count& nodes, const std::string& help) {
  return app.add_option("--nodes", nodes, help)->transform(Number(kMinNodes, kMaxNodes));
}

inline void AddPort(CLI::App& app, const std::string& flag, std::uint16_t& port,
                    const std::string& help) {
  app.add_option(flag, port, help)->transform(Number(0, UINT16_MAX));
}

inline CLI::Option* AddDiscard(CLI::App& app, launch::Unreleased& unreleased,
                               const std::string& help) {
  return app.add_flag_callback(
      "--discard", [&unreleased] { unreleased = launch::Unreleased::kDiscard; }, help);
}

inline void AddAcceptLossAfter(CLI::App& app, std::optional<Timeout>& patience) {
  AddDuration(app, "--accept-loss-after", patience,
              "If more folders are missing than the parity covers, give up every step after this "
              "long [default: wait for `sluice recover`]");
}

inline std::vector<CLI::Option*> AddStripeFlags(CLI::App& app, StripePolicy& policy) {
  static constexpr const char* kGroup = "Stripes, fixed when the cluster is founded";
  const auto add = [&](const char* flag, std::uint32_t& value, const CLI::Validator& type,
                       const char* help) {
    return app.add_option(flag, value, help)->transform(type)->capture_default_str()->group(kGroup);
  };
  const CLI::Validator fragment = Size(kBlockBytes, kMaxFragmentBytes);
  return {
      add("--parity", policy.parity, Number(0, kMaxParityFragments), "Node losses to survive"),
      add("--data-fragments", policy.data, Number(1, kMaxDataFragments), "The most in one stripe"),
      add("--min-fragment", policy.min_fragment_bytes, fragment,
          "Smaller puts use fewer fragments"),
      add("--max-fragment", policy.max_fragment_bytes, fragment, "Larger puts use more stripes"),
      app.add_option_function<std::string>(
             "--survive",
             [&policy](const std::string& loss) { policy.survive_rack = loss == "rack"; },
             "`rack` also covers the loss of any one rack, of three or more [default: host]")
          ->transform(CLI::IsMember({"host", "rack"}, CLI::ignore_case))
          ->group(kGroup)};
}

// For launch::LocalOptions and launch::NodeOptions.
template <class Options>
void AddResourceFlags(CLI::App& app, Options& options) {
  const auto add = [&](const char* flag, auto& value, const char* help) {
    return app.add_option(flag, value, help)->group("Each node's resources");
  };
  add("--memory", options.memory, "A bound on its whole process [default: a share of the machine]")
      ->transform(Size(node::kMinMemoryBytes));
  add("--flash", options.flash, "Room for spilled steps [default: 0, no spilling]")
      ->transform(Size());
  add("--flash-rate", options.flash_bytes_per_s, "A cap on its flash traffic, like 200MiB/s")
      ->transform(Rate());
  add("--threads", options.threads, "Threads that move data [default: a share of the cores]")
      ->transform(Number(1, 64));
  add("--memory-dir", options.memory_dir, "Where its arena goes [default: /dev/shm]");
  add("--flash-dir", options.flash_dir, "Where it spills [default: its own folder]");
}

}  // namespace sluice::cli
