// A small workload that tests vary.
#pragma once

#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

namespace sluice::bench {

// `changes` is a JSON merge patch: objects are merged, and null removes a field.
inline std::string Sample(std::string_view changes = "{}") {
  auto workload = nlohmann::json::parse(R"({
    "name": "sample", "seed": 5, "steps": 8,
    "cluster": {"nodes": 4, "memory": "96MiB", "flash": "0"},
    "arrays": [{"name": "temp", "dtype": "float32", "shape": [5, 61, 83]},
               {"name": "height", "dtype": "float64", "shape": [61, 83]}],
    "producers": {"grid": [2, 2]},
    "consumers": [{"name": "stats", "grid": [3, 1]}],
    "fill_timeout_ms": 60000})");
  workload.merge_patch(nlohmann::json::parse(changes));
  return workload.dump();
}

}  // namespace sluice::bench
