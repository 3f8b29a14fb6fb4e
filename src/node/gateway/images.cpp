#include "node/gateway/images.h"

#include <ranges>

#include "core/membership/lineage.h"
#include "core/streams/portable.h"
#include "core/streams/streams.h"
#include "core/streams/workers.h"

namespace sluice::node {
namespace {

wire::StepImage ImageOf(const core::Buffer& buffer) {
  return {.step = buffer.step,
          .put_in = buffer.epoch,
          .generation = buffer.generation,
          .fingerprint = buffer.fingerprint,
          .has_room = buffer.has_room(),
          .has_puts = !buffer.puts.empty() || buffer.sealed.count > 0,
          .complete = buffer.complete(),
          .written_bytes = buffer.written_bytes};
}

wire::StreamImage ImageOf(const core::State& state, const core::Stream& stream,
                          const wire::ReadStream& request) {
  wire::StreamImage image{stream.epoch(), core::LandmarkOf(state),
                          core::HasPassed(state, request.seen)};
  if (request.only && stream.origin && stream.origin->steps.Has(*request.only)) {
    image.import_source = stream.origin->source;
    image.imported_to = stream.origin->imported_to;
  }
  image.end = stream.End();
  image.mark = stream.mark;
  if (!stream.rewinds.empty()) image.rewound_by = stream.rewinds.back().token;
  if (request.only) {
    const core::Buffer* buffer = state.FindLive(stream, *request.only);
    if (buffer != nullptr) image.steps.push_back(ImageOf(*buffer));
    if (buffer == nullptr) buffer = state.FindRemembered(stream, *request.only);
    if (buffer != nullptr) {
      image.declared = buffer->declared;
    } else if (stream.freed.Has(*request.only) && !stream.aborted.contains(*request.only) &&
               !stream.given_up.contains(*request.only)) {
      image.declared = Digest{};
    }
    return image;
  }
  if (!stream.Unknown()) image.record = core::PortableRecord(stream);
  image.has_live_writer = stream.HasLiveWriter();
  for (const Generation generation : std::views::values(stream.live)) {
    const core::Buffer& buffer = state.buffers.at(generation);
    wire::StepImage& step = image.steps.emplace_back(ImageOf(buffer));
    for (const core::GroupProgress& group : buffer.groups) {
      step.releases.push_back({group.released.Members(), group.gave_up, group.subscriber});
      step.releases.back().deliveries =
          core::DeliveriesOf(state, buffer, buffer.GroupName(step.releases.size() - 1));
      if (!group.subscriber.empty())
        step.releases.back().subscriber_ranks = group.released.members.size();
    }
  }
  return image;
}

}  // namespace

wire::StreamImage ImageOf(const core::State& state, const wire::ReadStream& request) {
  if (request.stream.empty()) return {.unlisted = core::DormantToExport(state)};
  if (const core::Stream* stream = state.FindStream(request.stream)) {
    return ImageOf(state, *stream, request);
  }
  return ImageOf(state, core::Recall(state, request.stream), request);
}

}  // namespace sluice::node
