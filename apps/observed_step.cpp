#include "observed_step.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "archive/live_step.h"
#include "base/text.h"
#include "wire/cluster_file.h"

namespace sluice::cli {
namespace {

std::string Variable(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

// Whether `sluice work` has run this command for that step.
bool IsWorkedOn(const Connection& connection, const std::string& stream, Step step) {
  std::error_code absent;
  return !Variable("SLUICE_STEP_ATTEMPT").empty() &&
         Variable("SLUICE_STEP") == std::to_string(step) && Variable("SLUICE_STREAM") == stream &&
         std::filesystem::equivalent(wire::ClusterFileIn(Variable("SLUICE_CLUSTER")),
                                     wire::ClusterFileIn(connection.cluster_file()), absent);
}

// Such a command is meant to read the very step that its worker has taken.
Status CheckIsWorkersStep(const Connection& connection, const std::string& stream,
                          const OpenStep& step) {
  const std::string attempt = Variable("SLUICE_STEP_ATTEMPT");
  if (attempt == std::to_string(step.attempt()) || !IsWorkedOn(connection, stream, step.step()))
    return {};
  return Fail(Code::kRewound,
              "stream {} was rewound: its step {} is now of attempt {}, and `sluice work` ran this "
              "command for that of attempt {}",
              Quoted(stream), step.step(), step.attempt(), Escaped(attempt));
}

}  // namespace

CLI::Validator StepOrLatest() {
  const auto transform = [number = Number(0, kMaxStep)](std::string& text) {
    if (text != "latest") return number(text);
    text = std::to_string(kLatest);
    return std::string();
  };
  return {transform, "N"};
}

Status Observe(Connection& connection, const std::string& stream, Step number,
               const std::function<Status(const OpenStep&)>& use) {
  const Result<Observer> observer = connection.Connect().and_then(
      [&](const Client& client) { return client.OpenObserver(stream); });
  if (!observer) return Fail(observer.error());
  const bool latest = number == kLatest;
  const Result<OpenStep> step = [&] {
    if (latest) return observer->Latest(connection.Remaining());
    // Its worker hears of a doubt before it takes the step, or else from its next call.
    return IsWorkedOn(connection, stream, number)
               ? archive::OpenThoughInDoubt(*observer, number, connection.Remaining())
               : observer->Open(number, connection.Remaining());
  }();
  if (!step) return Fail(step.error());
  Status done = latest ? Status() : CheckIsWorkersStep(connection, stream, *step);
  if (done) done = use(*step);
  if (latest && !done && done.error().code == Code::kAlreadyFreed) {
    return Fail(Code::kNotYet, "stream {} step {} was freed while it was read; try again",
                Quoted(stream), step->step());
  }
  return done;
}

Result<const ArraySpec*> FindArray(const std::string& stream, const OpenStep& step,
                                   const std::string& name) {
  const std::vector<ArraySpec>& arrays = step.declaration().arrays;
  const auto found = std::ranges::find(arrays, name, &ArraySpec::name);
  if (found != arrays.end()) return &*found;
  std::vector<std::string> names;
  for (const ArraySpec& array : arrays) {
    if (names.size() < kMaxListedRanks) names.push_back(Quoted(array.name));
  }
  return Fail(Code::kNoSuchArray, "stream {} step {} has no array {}: give --array one of {}{}",
              Quoted(stream), step.step(), Quoted(name), fmt::join(names, ", "),
              names.size() < arrays.size() ? ", ..." : "");
}

}  // namespace sluice::cli
