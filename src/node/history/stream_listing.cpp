#include "node/history/stream_listing.h"

#include "base/text.h"
#include "core/budget/dormancy.h"
#include "core/recovery/withheld_steps.h"
#include "protocol/declaration.h"

namespace sluice::node {
namespace {

wire::StreamListing::Stream LineOfStream(const core::State& state, const std::string& name,
                                         const core::Stream& stream) {
  wire::StreamListing::Stream line{name, stream.closed(), stream.history.freed_steps,
                                   stream.steps.live.size()};
  if (!stream.steps.live.empty())
    line.live = {stream.steps.live.begin()->first, stream.steps.live.rbegin()->first};
  for (const auto& [step, generation] : stream.steps.live) {
    const core::StagedStep& staged = state.steps.at(generation);
    line.written_bytes += staged.contents.written_bytes;
    for (const auto& [array, value] : staged.contents.shared) line.written_bytes += value.size();
  }
  const core::StagedStep* newest = nullptr;
  if (!stream.steps.remembered.empty())
    newest = &state.remembered.at(stream.steps.remembered.rbegin()->second);
  if (!stream.steps.live.empty()) newest = &state.steps.at(stream.steps.live.rbegin()->second);
  if (newest != nullptr) line.groups = newest->declaration().consumers;
  for (const auto& [group, subscriber] : stream.subscriptions.groups) {
    if (std::ranges::count(line.groups, group, &ConsumerGroup::name) > 0) continue;
    line.groups.push_back({group, subscriber.terms.ranks});
  }
  return line;
}

Result<wire::StreamListing> ListingOfOne(const core::State& state, const core::Stream& stream,
                                         const wire::ListStreams& wanted) {
  wire::StreamListing listing{{LineOfStream(state, wanted.stream, stream)}, wanted.step};
  for (const auto* steps : {&stream.steps.live, &stream.steps.remembered}) {
    if (wanted.step || steps->empty()) continue;
    listing.step = std::max(listing.step.value_or(0), steps->rbegin()->first);
  }
  if (!listing.step) return listing;
  const Step step = *listing.step;
  const core::StagedStep* staged = state.FindLive(stream, step);
  if (staged == nullptr) staged = state.FindRemembered(stream, step);
  if (staged == nullptr) {
    const std::string name = core::NameOf(wanted.stream, step);
    if (!stream.history.freed.Has(step))
      return Fail(Code::kInvalidArgument, "{} is not declared", name);
    return Fail(Code::kAlreadyFreed, "{} is freed, and its arrays are forgotten", name);
  }
  listing.arrays = staged->declaration().arrays;
  for (ArraySpec& array : listing.arrays) array.attributes.clear();
  return listing;
}

}  // namespace

Status CheckStreamIsKnown(const core::State& state, const std::string& name) {
  const core::Stream* const stream = state.FindStream(name);
  if (stream != nullptr ? !stream->Unknown() : state.dormant.Find(name) != nullptr) return {};
  if (Status served = core::CheckServed(state, name); !served) return served;
  return Fail(Code::kInvalidArgument, "there is no stream {}; `sluice ls` lists the streams",
              Quoted(name));
}

Result<wire::StreamListing> ListingOf(const core::State& state, const wire::ListStreams& wanted) {
  if (wanted.stream.empty()) {
    wire::StreamListing listing;
    for (const auto& [name, stream] : state.streams) {
      if (!stream.Unknown()) listing.streams.push_back(LineOfStream(state, name, stream));
    }
    return listing;
  }
  if (Status known = CheckStreamIsKnown(state, wanted.stream); !known) return Fail(known.error());
  if (const core::Stream* stream = state.FindStream(wanted.stream)) {
    return ListingOfOne(state, *stream, wanted);
  }
  return ListingOfOne(state, core::Recall(state, wanted.stream), wanted);
}

}  // namespace sluice::node
