// What the tests of the sluice command share.
#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <random>
#include <string>
#include <vector>

#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>

#include "launch/process.h"
#include "support/cluster_test.h"

namespace sluice::test {

using testing::Each;
using testing::HasSubstr;
using testing::Not;
using Words = std::vector<std::string>;

// The words of `line`, then `more`, which may hold blanks.
inline Words Line(const std::string& line, const Words& more = {}) {
  Words words;
  boost::split(words, line, [](char letter) { return letter == ' '; });
  words.insert(words.end(), more.begin(), more.end());
  return words;
}

// Whether a command ended with `code`, and its messages hold all of `phrases`.
inline testing::AssertionResult Exits(const Outcome& outcome, int code, const Words& phrases = {}) {
  const bool said = std::ranges::all_of(phrases, [&](const std::string& phrase) {
    return outcome.err.find(phrase) != std::string::npos;
  });
  return testing::AssertionResult(outcome.exit_code == code && said) << outcome;
}

// The output of a command that must succeed.
inline std::string Output(const Outcome& outcome,
                          std::source_location where = std::source_location::current()) {
  if (outcome.exit_code != 0) {
    Must<void>(Fail(Code::kSystem, "{}", testing::PrintToString(outcome)), where);
  }
  return outcome.out;
}

inline std::string Noise(std::size_t bytes, std::uint32_t seed = 1) {
  std::mt19937 random(seed);
  std::string text(bytes, '\0');
  for (char& letter : text) letter = static_cast<char>(random());
  return text;
}

// A cluster's folder, handled through the command line alone, and taken down afterwards.
class Deployment {
 public:
  ~Deployment() { EXPECT_TRUE(Exits(InFolder("down --discard"), 0)); }

  [[nodiscard]] const ScratchFolder& scratch() const { return scratch_; }
  [[nodiscard]] std::string folder() const { return scratch_ / "a cluster's folder"; }
  [[nodiscard]] std::string cluster_file() const { return folder() + "/cluster.json"; }

  Outcome InFolder(const std::string& line) const {
    return RunSluice(Line(line, {"--dir", folder()}));
  }
  Outcome Run(const std::string& line, std::string_view input = "") const {
    return RunSluice(Line(line, {"--cluster", cluster_file()}), input);
  }

  [[nodiscard]] nlohmann::json Status() const {
    return nlohmann::json::parse(Output(Run("status --json --wait 90s")));
  }
  // A step of "ocean", from one participant, for one consumer.
  void Put(const std::string& bytes, int step = 0, int attempt = 0) const {
    const std::string which = fmt::format("ocean {} --attempt {}", step, attempt);
    Output(Run(
        fmt::format("declare {} --bytes {} --participants 1 --consumers 1", which, bytes.size())));
    Output(Run(fmt::format("put {} --participant 0 --offset 0 -", which), bytes));
  }
  [[nodiscard]] bool Holds(const std::string& bytes, int step = 0) const {
    return Output(Run(fmt::format("get ocean {} --consumer 0 -o -", step))) == bytes;
  }
  void Release(int step = 0) const {
    Output(Run(fmt::format("release ocean {} --consumer 0", step)));
  }
  [[nodiscard]] std::vector<pid_t> Pids() const {
    std::vector<pid_t> pids;
    const nlohmann::json status = Status();
    for (const auto& node : status.at("nodes")) pids.push_back(node.at("pid"));
    return pids;
  }
  [[nodiscard]] std::vector<std::filesystem::path> DataDirs() const {
    std::vector<std::filesystem::path> folders;
    const nlohmann::json status = Status();
    for (const auto& node : status.at("nodes")) {
      for (const auto& folder : node.at("data_dirs")) folders.emplace_back(folder);
    }
    return folders;
  }

 private:
  ScratchFolder scratch_;
};

inline void Kill(const std::vector<pid_t>& pids) { Must(launch::EndProcesses(pids, SIGKILL)); }

MATCHER(Exists, "") { return std::filesystem::exists(arg); }

}  // namespace sluice::test
