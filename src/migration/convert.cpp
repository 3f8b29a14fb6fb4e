#include "migration/convert.h"

#include "core/budget/dormancy.h"
#include "core/steps/lifecycle.h"
#include "migration/structure.h"

namespace sluice::migration {
namespace {

void ApplyStreamRules(const old::core::Stream& was, core::Stream& stream) {
  for (const StreamRule rule : kStreamRules) rule(was, stream);
}

}  // namespace

core::Stream Convert(const old::core::Stream& was) {
  auto stream = OldValue(was).As<core::Stream>();
  ApplyStreamRules(was, stream);
  return stream;
}

core::State Convert(const old::core::State& was) {
  auto state = OldValue(was).As<core::State>();
  for (auto& [name, stream] : state.streams) ApplyStreamRules(was.streams.at(name), stream);
  core::RewriteDormant(state, [](ByteView record) {
    return Encode(Convert(old::Decode<old::core::Stream>(record).value()));
  });
  core::RebuildLookups(state);
  for (const StateRule rule : kStateRules) rule(was, state);
  return state;
}

void CopyNodes(const old::core::State& was, core::State& state) {
  OldValue(was.nodes).Fill(state.nodes);
}

void CopyOverviewButNodes(const old::core::State& was, core::State& state) {
  const core::Overview* overview = &state;
  OldValue(was).FillFields(state, [&](const void* field) {
    const std::less<const void*> before;
    return !before(field, overview) && before(field, overview + 1) && field != &state.nodes;
  });
}

}  // namespace sluice::migration
