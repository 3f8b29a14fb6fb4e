// One process of one rank. workload.py starts it, with its settings as one JSON argument.
#include <iostream>

#include "rank.h"

namespace sluice::history {
namespace {

RankOptions ParseOptions(const Json& json) {
  const Json& stream = json.at("stream");
  std::vector<ConsumerGroup> groups;
  for (const auto& [name, ranks] : stream.at("groups").items()) groups.push_back({name, ranks});
  return {.stream = {.name = stream.at("name"),
                     .seed = stream.at("seed"),
                     .participants = stream.at("participants"),
                     .groups = groups,
                     .array_bytes = stream.at("array_bytes"),
                     .queue_limit = stream.at("queue_limit"),
                     .fill_timeout = Timeout(stream.at("fill_timeout_ms").get<int>()),
                     .most_arrays = stream.at("most_arrays"),
                     .steady_steps = stream.at("steady_steps"),
                     .fine = stream.at("fine"),
                     .swapped = stream.at("swapped"),
                     .contiguous = stream.at("contiguous"),
                     .mortal = stream.at("mortal"),
                     .listed = stream.at("listed"),
                     .hoarded = stream.at("hoarded"),
                     .kept = stream.at("kept"),
                     .piecewise = stream.at("piecewise")},
          .group = json.at("group"),
          .rank = json.at("rank"),
          .first_step = json.at("first_step"),
          .luck = json.at("luck"),
          .pace = Timeout(json.at("pace_ms").get<int>()),
          .wind_down_ns = json.at("wind_down_ns")};
}

Status Play(Process& process, const Client& client) {
  const std::string& group = process.options().group;
  if (group.empty()) return Produce(process, client);
  if (group == "observer") return Observe(process, client);
  if (group == "model") return WriteForSubscribers(process, client);
  if (group == "subscriber") return Follow(process, client);
  if (group == "worker") return Work(process, client);
  if (group == "coupler") return Couple(process, client);
  if (group == "director") return Direct(process, client);
  if (group == "restarter") return RestartFromCheckpoints(process, client);
  return Consume(process, client);
}

Status Run(Process& process) {
  return Connect(process).and_then([&](const Client& client) { return Play(process, client); });
}

}  // namespace
}  // namespace sluice::history

int main(int argc, char** argv) {
  using namespace sluice::history;
  if (argc != 2) {
    std::cerr << "usage: history_recorder SETTINGS_AS_JSON\n";
    return 2;
  }
  Process process(ParseOptions(Json::parse(argv[1])));
  const sluice::Status status = Run(process);
  if (!status) std::cerr << status.error().message << '\n';
  return status ? 0 : 1;
}
