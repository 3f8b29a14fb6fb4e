// What people type or save.
#include <filesystem>

#include "base/text.h"
#include "fuzz/target.h"
#include "harness/workload.h"
#include "support/scratch_folder.h"
#include "wire/cluster_file.h"
#include "wire/settings_file.h"

namespace sluice::fuzz {
namespace {

template <class T>
bool Accepted(const Result<T>& parsed) {
  if (parsed) return true;
  const std::string& message = parsed.error().message;
  Check(!message.empty() && Escaped(message) == message, "a refusal is fit for a terminal");
  return false;
}

bool AcceptsWorkload(std::string_view text) { return Accepted(bench::ParseWorkload(text)); }

Corpus<std::string> Workloads() {
  Corpus<std::string> corpus;
  for (const auto& file : std::filesystem::directory_iterator(SLUICE_WORKLOADS)) {
    corpus.sound.push_back(wire::ReadText(file).value());
  }
  // The refusal lists the groups, whose names may hold anything.
  corpus.refused.emplace_back(R"({"name": "w", "steps": 2,
    "cluster": {"nodes": 3, "memory": "64MiB"},
    "arrays": [{"name": "a", "dtype": "float32", "shape": [8]}], "producers": {"grid": [1]},
    "consumers": [{"name": "\u001b[2J", "grid": [1]}],
    "events": [{"step": 1, "do": "kill_consumer", "group": "other", "rank": 0}]})");
  return corpus;
}

// Returns a sound cluster file, and leaves its key in the folder.
std::string FoundIn(const test::ScratchFolder& folder) {
  wire::ClusterFile file;
  file.credentials.cluster_id = "id";
  for (const char* host : {"alpha", "10.0.0.1", "::1"}) file.founders.push_back({host, 7000});
  Check(wire::WriteClusterFile(folder / wire::kClusterFileName, file).has_value(), "it is written");
  return folder.Read(wire::kClusterFileName);
}

bool AcceptsClusterFile(std::string_view text) {
  static const test::ScratchFolder kFolder;
  static const std::string kFounded = FoundIn(kFolder);
  // The text names its key file, which must not lead out of the folder.
  if (text.find_first_of("/\\") != std::string_view::npos) return false;
  return Accepted(wire::ReadClusterFile(kFolder.Write("fuzzed.json", text)));
}

Corpus<std::string> ClusterFiles() { return {{FoundIn(test::ScratchFolder())}}; }

bool AcceptsQuantity(std::string_view text) {
  const Result<std::uint64_t> size = ParseSize(text);
  const Result<Address> address = wire::ParseAddress(text);
  Check(!size || ParseRate(text) == *size, "a size is a rate");
  Check(!size || !FormatSize(*size).empty(), "a size can be shown");
  Check(!address || wire::ParseAddress(FormatAddress(*address)) == *address,
        "an address reads back");
  return Accepted(size) || Accepted(ParseRate(text)) || Accepted(ParseDuration(text)) ||
         Accepted(address);
}

Corpus<std::string> Quantities() {
  return {{"4096", " 1.5 GiB\r\n", "200MB/s", "500 ms", "2h", "host:7000", "[fe80::1%ib0]:1"},
          {"[fe%1%i]:18"}};
}

}  // namespace

FuzzTarget WorkloadTarget() { return TextTarget("workload", AcceptsWorkload, Workloads); }
FuzzTarget ClusterFileTarget() { return TextTarget("cluster", AcceptsClusterFile, ClusterFiles); }
FuzzTarget QuantityTarget() { return TextTarget("quantity", AcceptsQuantity, Quantities); }

}  // namespace sluice::fuzz
