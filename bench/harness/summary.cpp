// A run in words.
#include "base/text.h"
#include "harness/report.h"

namespace sluice::bench {
namespace {

std::string Line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<14}{}\n", label, text);
}

std::string Time(const Report& millis) {
  const auto value = millis.get<double>();
  return value < 10'000 ? fmt::format("{:.1f} ms", value) : fmt::format("{:.1f} s", value / 1000);
}

std::string Times(const Report& percentiles) {
  return fmt::format("median {}, p99 {}, max {}", Time(percentiles["p50"]),
                     Time(percentiles["p99"]), Time(percentiles["max"]));
}

std::string Size(const Report& bytes) { return FormatSize(bytes.get<std::uint64_t>()); }

std::string Count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string DescribeEvent(const Report& event) {
  std::string text = event["do"];
  if (event.contains("node")) {
    text += fmt::format(" {} ({})", event["node"].get<int>(),
                        event["led"] ? "the leader" : "not the leader");
  }
  text += ": worst stall " + Time(event["stall_ms"]);
  if (event.contains("own_stall_ms")) text += ", its own " + Time(event["own_stall_ms"]);
  if (!event.contains("protected_after_ms")) return text;
  if (const Report& shunned = event["shunned_after_ms"]; !shunned.is_null()) {
    text += ", shunned after " + Time(shunned);
  }
  const Report& after = event["protected_after_ms"];
  return text + (after.is_null() ? ", not protected again" : ", protected after " + Time(after));
}

std::string DescribeCluster(const Report& report) {
  std::string memory = fmt::format("largest node process {}", Size(report["node_peak_rss_bytes"]));
  if (const Report& ratio = report["memory_per_live_byte"]; !ratio.is_null()) {
    memory += fmt::format("; {:.2f} bytes in use for each of {} live", ratio.get<double>(),
                          Size(report["peak_live_bytes"]));
  }
  std::string text = Line("memory", memory);
  if (report["spilled_bytes"] != 0) {
    text += Line("flash", fmt::format("{} written, {} read", Size(report["spilled_bytes"]),
                                      Size(report["flash_read_bytes"])));
  }
  std::vector<int> dead;
  for (const Report& node : report["nodes_declared_dead"]) dead.push_back(node["node"]);
  if (!dead.empty()) text += Line("declared dead", fmt::format("node {}", fmt::join(dead, ", ")));
  return text;
}

}  // namespace

std::string Introduce(const Workload& workload, const Decomposition& decomposition) {
  return fmt::format(
      "{}: {} of {} in {}, from {} to {}\n", Escaped(workload.name), Count(workload.steps, "step"),
      FormatSize(decomposition.WrittenBytes(0)), Count(workload.arrays.size(), "array"),
      Count(workload.producers.Ranks(), "producer"), Count(workload.ConsumerRanks(), "consumer"));
}

std::string Summarize(const Report& report) {
  std::string steps = fmt::format("{} completed", report["steps_completed"].get<int>());
  if (report["steps_incomplete"] != 0) {
    steps += fmt::format(", {} given up as incomplete", report["steps_incomplete"].get<int>());
  }
  std::string text = Line("steps", steps + ", on " + Count(report["nodes"], "node"));
  text += Line("capacity",
               fmt::format("{:.3f} GB/s written, {:.3f} GB/s read, {:.2f} steps/s",
                           report["gb_per_s"].get<double>(), report["read_gb_per_s"].get<double>(),
                           report["steps_per_s"].get<double>()));
  text += Line("stall", fmt::format("{}, first {}; {:.1f}% of the time", Times(report["stall_ms"]),
                                    Time(report["first_stall_ms"]),
                                    100 * report["stall_share"].get<double>()));
  if (const Report& ratio = report["packing_ratio"]; !ratio.is_null()) {
    text += Line("packing", fmt::format("{:.2f} times, with the values \"{}\"", ratio.get<double>(),
                                        report["values"].get<std::string>()));
  }
  if (const Report& delay = report["seal_to_open_ms"]; !delay.is_null()) {
    text += Line("seal to open", Times(delay));
  }
  if (report["refusals"] != 0) {
    text += Line("pressure", Count(report["refusals"], "put") + " refused, then retried");
  }
  text += DescribeCluster(report);
  for (const Report& event : report["events"]) {
    text += Line(fmt::format("step {}", event["step"].get<int>()), DescribeEvent(event));
  }
  return text;
}

}  // namespace sluice::bench
