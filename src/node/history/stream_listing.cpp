#include "node/history/stream_listing.h"

#include "base/text.h"
#include "core/membership/withheld_steps.h"
#include "core/streams/streams.h"
#include "protocol/declaration.h"

namespace sluice::node {
namespace {

wire::StreamListing::Stream LineOfStream(const core::State& state, const std::string& name,
                                         const core::Stream& stream) {
  wire::StreamListing::Stream line{name, stream.closed(), stream.freed_steps, stream.live.size()};
  if (!stream.live.empty()) line.live = {stream.live.begin()->first, stream.live.rbegin()->first};
  for (const auto& [step, generation] : stream.live) {
    const core::Buffer& buffer = state.buffers.at(generation);
    line.written_bytes += buffer.written_bytes;
    for (const auto& [array, value] : buffer.shared) line.written_bytes += value.size();
  }
  const core::Buffer* newest = nullptr;
  if (!stream.remembered.empty()) newest = &state.remembered.at(stream.remembered.rbegin()->second);
  if (!stream.live.empty()) newest = &state.buffers.at(stream.live.rbegin()->second);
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
  for (const auto* steps : {&stream.live, &stream.remembered}) {
    if (wanted.step || steps->empty()) continue;
    listing.step = std::max(listing.step.value_or(0), steps->rbegin()->first);
  }
  if (!listing.step) return listing;
  const Step step = *listing.step;
  const core::Buffer* buffer = state.FindLive(stream, step);
  if (buffer == nullptr) buffer = state.FindRemembered(stream, step);
  if (buffer == nullptr) {
    const std::string name = core::NameOf(wanted.stream, step);
    if (!stream.freed.Has(step)) return Fail(Code::kInvalidArgument, "{} is not declared", name);
    return Fail(Code::kAlreadyFreed, "{} is freed, and its arrays are forgotten", name);
  }
  listing.arrays = buffer->declaration().arrays;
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
