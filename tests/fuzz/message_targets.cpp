// What arrives at a control port, and what a client makes of a gateway's reply.
#include "client/pieces/pieces.h"
#include "fuzz/target.h"
#include "wire/control_messages.h"
#include "wire/status_json.h"

namespace sluice::fuzz {
namespace {

template <class Message>
bool RoundTrips(const Message& message) {
  const Bytes encoded = Encode(message);
  Check(Decode<Message>(encoded).map(Encode<Message>) == encoded, "decoding undoes encoding");
  return true;
}

Corpus<wire::ControlMessage> ControlMessages() {
  Corpus<wire::ControlMessage> corpus{{wire::Introduce{}, wire::PeerMessage()}};
  boost::mp11::mp_for_each<wire::Request::What>([&](auto what) {
    corpus.sound.emplace_back(wire::Request{1, 1s, std::move(what)});
  });
  return corpus;
}

// Reads part of an array as the plan says, from puts that are all zeros.
bool Follow(const core::Plan& plan) {
  const auto schema = client::Schema::Of(
      {.arrays = {{"a", DType::kFloat32, {4, 8}, FillValue(0.F)}}, .consumers = {{"g", 1}}});
  std::vector<float> memory(18);
  const std::vector pieces{Target{"a", {{1, 1}, {3, 6}}, DType::kFloat32, memory.data()}};
  const auto job = client::PrepareGet(
      **schema, client::Arrange<Target>(client::CheckPieces(**schema, pieces).value()), plan,
      plan.matches);
  if (!job) return false;
  for (const auto& [put, source, base, target, from, limit, total] : job->parts) {
    Check(source.Within(0, target.bytes(), job->puts[put].striping.bytes), "a read is in its put");
    geometry::Scatter(Bytes(target.bytes()), base, target, 0);
  }
  return true;
}

bool AcceptsReply(const wire::Reply& reply) {
  if (const auto* status = std::get_if<ClusterStatus>(&reply.what)) {
    return !wire::StatusJson(*status).empty();
  }
  if (const auto* opened = std::get_if<wire::Opened>(&reply.what)) {
    return client::Schema::Of(opened->declaration.body.value_or(Declaration{})).has_value();
  }
  return RoundTrips(reply);
}

core::Plan PlanWith(const core::Patch& stored) {
  return {Generation{1}, {{PutId{1}, Striping::For(128, 1, {}), {0, 1}}}, {{0, 0, stored}}};
}

Corpus<core::Plan> Plans() {
  constexpr std::uint64_t kHuge = std::uint64_t{1} << 62U;
  return {{PlanWith({0, 1, 4, {{0, 0}, {2, 8}}})},
          {PlanWith({0, 1, 4, {{1, 2}, {2, 2}}, UINT64_MAX}),
           PlanWith({0, 1, 4, {{0, 0}, {2, kHuge}}})}};
}

Corpus<wire::Reply> Replies() {
  const Declaration declaration{.arrays = {{"a", DType::kInt8, {4}}}, .consumers = {{"g", 1}}};
  ClusterStatus status;
  status.nodes.emplace_back();
  status.streams.emplace_back();
  status.buffers.emplace_back();
  return {{{1, core::Plan{}},
           {2, status},
           {3, wire::Opened{0, 0, {{}, declaration}}},
           {4, wire::Outcome{Error{}}},
           {0, ClusterMap{}}}};
}

}  // namespace

FuzzTarget ControlTarget() {
  return StructuredTarget("control", RoundTrips<wire::ControlMessage>, ControlMessages);
}
FuzzTarget PlanTarget() { return StructuredTarget("plan", Follow, Plans); }
FuzzTarget ReplyTarget() { return StructuredTarget("reply", AcceptsReply, Replies); }

}  // namespace sluice::fuzz
