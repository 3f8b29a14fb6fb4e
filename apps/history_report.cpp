#include "history_report.h"

#include <fmt/chrono.h>

#include <array>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "table.h"

namespace sluice::cli {
namespace {

using nlohmann::ordered_json;
using wire::StepRecord;

std::string_view NameAmong(std::initializer_list<std::string_view> names, auto stage) {
  const auto place = static_cast<std::size_t>(stage);
  return place < names.size() ? std::data(names)[place] : "unknown";
}

std::string_view StageName(StepRecord::Stage stage) {
  return NameAmong({"waiting", "filling", "complete", "freed", "discarded"}, stage);
}

std::string_view StageName(StepRecord::Group::Stage stage) {
  return NameAmong({"unreleased", "released", "skipped", "gave_up"}, stage);
}

std::uint64_t WaitedUs(const StepRecord& record, std::uint64_t now_us) {
  const bool waits = record.stage == StepRecord::Stage::kWaiting;
  return record.waited_us + (waits ? now_us - std::min(now_us, record.waits_since_us) : 0);
}

double PackingRatio(const StepRecord& record) {
  if (record.packed_bytes == 0) return 1;
  return static_cast<double>(record.raw_bytes) / static_cast<double>(record.packed_bytes);
}

double InSeconds(std::uint64_t microseconds) { return static_cast<double>(microseconds) / 1e6; }

ordered_json RecordJson(const StepRecord& record, std::uint64_t now_us) {
  const auto since_declared = [&](std::uint64_t time_us) {
    return time_us != 0 ? ordered_json(InSeconds(time_us - record.declared_us)) : ordered_json();
  };
  const auto fields = [](const std::optional<StepRecord::Put>& put) -> std::array<ordered_json, 3> {
    if (!put) return {};
    return {put->rank, put->host, put->spent_ms / 1e3};
  };
  const auto [last_rank, last_host, last_seconds] = fields(record.last_put);
  const auto [longest_rank, longest_host, longest_seconds] = fields(record.longest_put);
  ordered_json groups = ordered_json::array();
  for (const StepRecord::Group& group : record.groups) {
    groups.push_back({{"group", group.name},
                      {"state", StageName(group.stage)},
                      {"released_s", since_declared(group.ended_us)}});
  }
  return {{"step", record.step},
          {"attempt", record.attempt},
          {"state", StageName(record.stage)},
          {"participants", record.participants},
          {"declared_at", InSeconds(record.declared_us)},
          {"room_wait_s", InSeconds(WaitedUs(record, now_us))},
          {"wait_cause", StateName(record.wait_cause)},
          {"first_seal_s", since_declared(record.first_seal_us)},
          {"last_seal_s", since_declared(record.last_seal_us)},
          {"slowest_rank", last_rank},
          {"slowest_host", last_host},
          {"slowest_put_s", last_seconds},
          {"longest_put_rank", longest_rank},
          {"longest_put_host", longest_host},
          {"longest_put_s", longest_seconds},
          {"raw_bytes", record.raw_bytes},
          {"packed_bytes", record.packed_bytes},
          {"packing", PackingRatio(record)},
          {"groups", groups},
          {"freed_s", since_declared(record.ended_us)}};
}

// To three digits or so.
std::string BriefTime(std::uint64_t microseconds) {
  const double seconds = InSeconds(microseconds);
  if (seconds < 0.9995) return fmt::format("{:.0f} ms", seconds * 1e3);
  return seconds < 99.95 ? fmt::format("{:#.3g} s", seconds) : fmt::format("{:.0f} s", seconds);
}

std::string RankAndHost(const StepRecord::Put& put) {
  return fmt::format("{}{}{}", put.rank, put.host.empty() ? "" : " on ", Escaped(put.host));
}

std::string ReleasesText(const StepRecord& record) {
  std::vector<std::string> parts;
  for (const auto& [name, stage, ended_us] : record.groups) {
    const bool released = stage == StepRecord::Group::Stage::kReleased;
    parts.push_back(
        Escaped(name) + " " +
        (released ? BriefTime(ended_us - record.declared_us) : std::string(StageName(stage))));
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

Row RecordRow(const StepRecord& record, std::uint64_t now_us) {
  const auto since_declared = [&](std::uint64_t time_us) {
    return time_us != 0 ? BriefTime(time_us - record.declared_us) : "-";
  };
  const auto declared = static_cast<std::time_t>(record.declared_us / 1'000'000);
  return {std::to_string(record.step),
          std::string(StageName(record.stage)),
          fmt::format("{:%H:%M:%S}", fmt::localtime(declared)),
          record.wait_cause == WaitCause::kNothing
              ? "-"
              : fmt::format("{} ({})", BriefTime(WaitedUs(record, now_us)),
                            StateName(record.wait_cause)),
          since_declared(record.first_seal_us),
          since_declared(record.last_seal_us),
          record.last_put ? RankAndHost(*record.last_put) : "-",
          record.longest_put ? BriefTime(record.longest_put->spent_ms * 1000ULL) : "-",
          FormatSize(record.raw_bytes),
          fmt::format("{:.1f}x", PackingRatio(record)),
          ReleasesText(record)};
}

// A rank that came late is told from one that was held up by when its put began.
std::string AboutTheSlowest(const std::vector<StepRecord>& records) {
  const auto filled_in = [](const StepRecord& record) {
    return record.last_put ? record.last_seal_us - record.declared_us : 0;
  };
  const StepRecord& slowest = *std::ranges::max_element(records, {}, filled_in);
  if (!slowest.last_put) return "";
  const std::uint64_t took = filled_in(slowest);
  const std::uint64_t put = slowest.last_put->spent_ms * 1000ULL;
  return fmt::format(
      "\nStep {} took longest to fill: {}{}. Rank {} sealed last. Its put began after {}, and took "
      "{}.\n",
      slowest.step, BriefTime(took),
      slowest.waited_us > 0
          ? fmt::format(", with a wait of {} for room", BriefTime(slowest.waited_us))
          : "",
      RankAndHost(*slowest.last_put), BriefTime(took - std::min(took, put)), BriefTime(put));
}

}  // namespace

std::string HistoryText(const std::string& stream, const wire::StreamHistory& history) {
  if (history.steps.empty()) return fmt::format("No step of {} is on record.\n", Quoted(stream));
  std::vector<Row> rows{{"STEP", "STATE", "DECLARED", "ROOM WAIT", "FIRST SEAL", "LAST SEAL",
                         "SLOWEST RANK", "LONGEST PUT", "SIZE", "PACKING", "RELEASES"}};
  for (const StepRecord& record : history.steps) rows.push_back(RecordRow(record, history.now_us));
  return Table(rows) + AboutTheSlowest(history.steps);
}

std::string HistoryJson(const std::string& stream, const wire::StreamHistory& history) {
  ordered_json steps = ordered_json::array();
  for (const StepRecord& record : history.steps)
    steps.push_back(RecordJson(record, history.now_us));
  const ordered_json document{{"stream", stream}, {"steps", std::move(steps)}};
  return document.dump(-1, ' ', false, ordered_json::error_handler_t::replace) + "\n";
}

}  // namespace sluice::cli
