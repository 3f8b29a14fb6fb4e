#include "wire/status_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace sluice::wire {
namespace {

using Json = nlohmann::ordered_json;

template <class T>
Json Each(const std::vector<T>& items, Json (*convert)(const T&)) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(convert(item));
  return list;
}

Json RankJson(const MissingRank& missing) {
  return {{"rank", missing.rank}, {"host", missing.host}};
}

Json GroupJson(const LaggingGroup& group) {
  return {{"group", group.name},
          {"unreleased_count", group.unreleased_count},
          {"unreleased", group.unreleased}};
}

Json NodeJson(const NodeStatus& node) {
  return {{"id", node.id},
          {"host", node.host},
          {"rack", node.rack},
          {"address", node.address},
          {"cards", node.cards},
          {"pid", node.pid},
          {"up", node.up},
          {"state", StateName(node.state)},
          {"ailment", StateName(node.ailment)},
          {"answer_us", node.answer_us},
          {"peers_answer_us", node.peers_answer_us},
          {"leader", node.leader},
          {"voter", node.voter},
          {"times_declared_dead", node.times_declared_dead},
          {"data_dirs", node.data_dirs},
          {"folder_trouble", node.folder_trouble},
          {"memory_used", node.usage.memory_used},
          {"memory_capacity", node.usage.memory_capacity},
          {"flash_used", node.usage.flash_used},
          {"flash_capacity", node.usage.flash_capacity},
          {"received_bytes", node.usage.received_bytes},
          {"sent_bytes", node.usage.sent_bytes},
          {"spilled_bytes", node.usage.spilled_bytes},
          {"flash_read_bytes", node.usage.flash_read_bytes},
          {"flash_errors", node.usage.flash_errors},
          {"repaired_bytes", node.usage.repaired_bytes},
          {"peak_rss_bytes", node.usage.peak_rss_bytes}};
}

Json StepOrNull(std::optional<Step> step) { return step ? Json(*step) : Json(); }

Json SubscriptionJson(const SubscriptionStatus& status) {
  const Subscription& terms = status.terms;
  return {{"group", status.group},
          {"ranks", terms.ranks},
          {"every", terms.every},
          {"arrays", terms.arrays},
          {"max_lag", terms.max_lag ? Json(*terms.max_lag) : Json()},
          {"first_step", status.first_step},
          {"held_steps", status.held_steps},
          {"skipped_steps", status.skipped_steps},
          {"workers", status.workers},
          {"set_aside", status.set_aside}};
}

Json StreamJson(const StreamStatus& stream) {
  return {{"name", stream.name},
          {"attempt", stream.attempt},
          {"closed", stream.closed},
          {"freed_steps", stream.freed_steps},
          {"lost_from", StepOrNull(stream.lost_from)},
          {"resumed_at", StepOrNull(stream.resumed_at)},
          {"subscriptions", Each(stream.subscriptions, SubscriptionJson)},
          {"lost_count", stream.lost_count},
          {"lost_producers", Each(stream.lost_producers, RankJson)}};
}

Json BufferJson(const BufferStatus& buffer) {
  return {{"stream", buffer.stream},
          {"step", buffer.step},
          {"attempt", buffer.attempt},
          {"state", StateName(buffer.state)},
          {"written_bytes", buffer.written_bytes},
          {"memory_bytes", buffer.memory_bytes},
          {"flash_bytes", buffer.flash_bytes},
          {"moving_bytes", buffer.moving_bytes},
          {"durable", buffer.durable},
          {"participants", buffer.participants},
          {"missing_count", buffer.missing_count},
          {"missing", Each(buffer.missing, RankJson)},
          {"lagging", Each(buffer.lagging, GroupJson)},
          {"awaits_subscriber", buffer.awaits_subscriber},
          {"waiting_for", buffer.waiting_for},
          {"wait_cause", StateName(buffer.wait_cause)},
          {"absent_nodes", buffer.absent_nodes},
          {"stranded", buffer.stranded}};
}

Json QuotaJson(const QuotaStatus& status) {
  const auto cap = [](const std::optional<std::uint64_t>& bytes) {
    return bytes ? Json(*bytes) : Json();
  };
  return {{"streams", status.streams},
          {"memory_bytes", cap(status.quota.memory_bytes)},
          {"flash_bytes", cap(status.quota.flash_bytes)},
          {"memory_used", status.memory_used},
          {"flash_used", status.flash_used}};
}

}  // namespace

std::string StatusJson(const ClusterStatus& status) {
  const Json document{{"protected", status.is_protected},
                      {"losses_covered", status.losses_covered},
                      {"survives", status.survives_rack ? "rack" : "host"},
                      {"rack_protected", status.is_rack_protected},
                      {"rack_exposure", status.rack_exposure},
                      {"uneven_rack_bytes", status.uneven_rack_bytes},
                      {"quorum", status.has_quorum},
                      {"awaiting", status.awaiting},
                      {"network_troubles", status.network_troubles},
                      {"missing_nodes", status.missing_nodes},
                      {"keeps_lost_files", status.keeps_lost_files},
                      {"steps_in_doubt", status.steps_in_doubt},
                      {"founding", fmt::format("{:016x}", status.founding)},
                      {"may_lack_streams", status.may_lack_streams},
                      {"foreign_nodes", status.foreign_nodes},
                      {"host_exposure", status.host_exposure},
                      {"not_durable", status.not_durable},
                      {"ledger_full", status.ledger_full},
                      {"failure_domain", status.domains_are_hosts ? "host" : "node"},
                      {"data_fragments", status.data_fragments},
                      {"parity_fragments", status.parity_fragments},
                      {"nodes", Each(status.nodes, NodeJson)},
                      {"streams", Each(status.streams, StreamJson)},
                      {"quotas", Each(status.quotas, QuotaJson)},
                      {"buffers", Each(status.buffers, BufferJson)}};
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace sluice::wire
