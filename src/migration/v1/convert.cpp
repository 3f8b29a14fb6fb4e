// Steps and leases go in through the functions that the rules use, which count their memory anew.
#include "migration/v1/convert.h"

#include <ranges>

#include "migration/v1/rules.h"
#include "migration/v2/core/admission/line.h"
#include "migration/v2/core/steps/buffers.h"
#include "migration/v2/core/steps/lists.h"
#include "migration/v2/core/steps/pools.h"
#include "migration/v2/core/streams/news.h"
#include "migration/v2/core/streams/streams.h"

namespace sluice::migration {
namespace {

v2::Node Convert(const v1::Node& old) {
  const v1::NodeInfo& info = old.info;
  return {.domain = old.domain,
          .recovering = old.recovering,
          .draining = old.draining,
          .dead = old.dead,
          .removed = old.removed,
          .times_declared_dead = old.times_declared_dead,
          .info = {.id = info.id,
                   .incarnation = info.incarnation,
                   .host = info.host,
                   .control = {info.control.first, info.control.second},
                   .data = {info.data.first, info.data.second},
                   .pid = info.pid,
                   .data_dirs = info.data_dirs,
                   .memory_bytes = info.memory_bytes,
                   .flash_bytes = info.flash_bytes,
                   .ledger_bytes = info.ledger_bytes},
          .repair = {old.repair.unspilled_bytes, old.repair.lacking},
          .repair_reported_at = old.repair_reported_at};
}

v2::Layout Convert(const v1::Layout& old) {
  v2::Layout layout;
  for (const auto& [first_array, arrays, element_bytes, box, offset] : old) {
    layout.push_back({first_array, arrays, element_bytes, box, offset});
  }
  return layout;
}

v2::PackedPlacement PlacementOf(const v1::Buffer& buffer, std::size_t put) {
  // A freed step has none, and is freed again at once.
  if (buffer.placed.empty()) return v2::Pack(Placement{PutId{put + 1}, {1, 1, 1, 0}, {0}});
  const auto& [id, striping, first_node] = buffer.placed.at(put);
  const auto nodes =
      std::span(buffer.fragment_nodes).subspan(first_node, v1::FragmentsOf(striping));
  return v2::Pack(
      Placement{id,
                {striping.bytes, striping.fragment_bytes, striping.data, striping.parity},
                {nodes.begin(), nodes.end()}});
}

void AddPuts(v2::State& state, v2::Buffer& buffer, const v1::State& old_state,
             const v1::Buffer& old) {
  const v1::Tiling& tiling = old_state.tilings.at(old.tiling);
  for (std::size_t index = 0; index < old.puts.size(); ++index) {
    const v1::Put& put = old.puts[index];
    auto [digest, layout] =
        v2::Pack(Convert(*old_state.layouts.at(tiling.layouts[put.slot]).value));
    const auto tile = buffer.tiles().Find(digest);
    const auto slot =
        tile ? tile->slot
             : v2::AddToTiling(state, buffer,
                               v2::OpenLayout(state, std::move(layout.value())).value());
    v2::RecordPut(state, buffer, {put.participant, slot, put.contents.low},
                  PlacementOf(old, index));
    v2::NoteLists(state, buffer, digest, 0);
  }
}

// `tilings` has the version 1 tiling that each declaration's last buffer used.
void AddBuffer(v2::State& state, const v1::State& old_state, const v1::Buffer& old,
               std::map<Digest, v1::TilingId>& tilings) {
  const auto declaration =
      std::make_shared<const Declaration>(migration::Convert(old.declaration()));
  state.index = old.declared_at;
  state.last_generation = Generation{static_cast<std::uint64_t>(old.generation) - 1};
  v2::Buffer& buffer =
      v2::CreateBuffer(state, old.stream, old.step, DigestOf(Encode(*declaration)), declaration);
  state.index = old_state.index;
  if (std::exchange(tilings[old.declared], old.tiling) != old.tiling) v2::Retile(state, buffer);
  AddPuts(state, buffer, old_state, old);

  buffer.epoch = old.epoch;
  buffer.reservation = old.reservation;
  buffer.expired = old.expired;
  buffer.progress = old.progress;
  buffer.spill_order = old.spill_order;
  buffer.fenced = old.fenced;
  buffer.all_fenced_at = old.all_fenced_at;
  buffer.sealed = old.sealed;
  for (const auto& [node, share] : old.shares) {
    state.SetShare(buffer, node, {share.bytes, share.spilled, share.evicted});
  }
  for (std::size_t group = 0; group < old.groups.size(); ++group) {
    buffer.groups[group] = {old.groups[group].released, old.groups[group].gave_up};
  }
  for (const auto& [holder, pin] : old.pins) {
    const auto& [consumer, token] = holder;
    buffer.pins[{{consumer.group, consumer.rank}, token}] = {pin.session, pin.attempt};
  }
  state.Reckon(buffer);
}

void AddWriters(v2::Stream& stream, const v1::Stream& old) {
  for (const auto& [rank, lease] : old.writers) {
    v2::SetLease(stream, rank,
                 {lease.token, lease.session, static_cast<v2::Attachment>(lease.state), lease.host,
                  lease.opened_at});
  }
  stream.takeovers.opens_from = old.opens_from;
  stream.lost = old.lost;
  stream.missed = old.missed;
  if (old.closing) stream.ending.OnWriterClosed();
  if (old.closed) stream.ending.Close();
  stream.ending.reopened_at = old.reopened_at;
}

void AddPast(v2::Stream& stream, const v1::Stream& old) {
  stream.freed = old.freed;
  stream.given_up = old.given_up;
  stream.aborted = old.aborted;
  stream.freed_steps = old.freed_steps;
  stream.giving_up = old.giving_up;
  for (const auto& [group, rank] : old.retired) stream.retired.insert({group, rank});
  stream.era = old.era;
  for (const auto& [first, token] : old.rewinds) v2::NoteRewind(stream, {first, token});
  // Version 1 did not record how far a group had read.
  for (const std::string& group : old.groups) stream.groups[group].reached = kMaxStep + 1;
  if (old.loss) {
    stream.loss = {old.loss->first, old.loss->last_epoch, old.loss->resumed_at, old.era};
    for (const std::string& group : old.loss->read_past) {
      v2::RankSet& told = stream.loss->told[group];
      told.members.resize(stream.groups[group].ranks);
      told.AddAll();
    }
  }
  stream.newest.declared_at = old.declared_at;
  stream.newest.participants = old.participants;
  stream.newest.expected_bytes = old.expected_bytes;
  stream.newest.fill_timeout = old.fill_timeout;
}

}  // namespace

Declaration Convert(const v1::Declaration& declaration) {
  Declaration converted{.participants = declaration.participants,
                        .fill_timeout = declaration.fill_timeout,
                        .expected_bytes = declaration.expected_bytes,
                        .queue_limit = declaration.queue_limit};
  for (const auto& [name, dtype, shape, fill, dims, units] : declaration.arrays) {
    converted.arrays.push_back({name, dtype, shape, fill, dims, units});
  }
  for (const auto& [name, ranks] : declaration.consumers) {
    converted.consumers.push_back({name, ranks});
  }
  return converted;
}

v2::State Convert(const v1::State& old) {
  const auto& [data, parity, min_fragment_bytes, max_fragment_bytes] = old.policy;
  v2::State state{{.policy = {data, parity, min_fragment_bytes, max_fragment_bytes},
                   .domains_are_hosts = old.domains_are_hosts,
                   .map_version = old.map_version,
                   .least_ledger_bytes = old.least_ledger_bytes}};
  for (const v1::Node& node : old.nodes) state.nodes.push_back(Convert(node));
  for (const v1::Buffer& freed : std::views::values(old.remembered)) {
    v2::NoteGroups(state.streams[freed.stream], Convert(freed.declaration()));
  }
  std::map<Digest, v1::TilingId> tilings;
  for (const v1::Buffer& buffer : std::views::values(old.buffers)) {
    AddBuffer(state, old, buffer, tilings);
  }
  state.index = state.disk_due = old.index;
  state.era = state.vouched_since = EraStart(old.map_version);
  state.last_generation = old.last_generation;
  state.last_spill_order = old.last_spill_order;
  for (const auto& [name, old_stream] : old.streams) {
    v2::Stream& stream = state.streams[name];
    stream.disk_due = state.disk_due;
    AddPast(stream, old_stream);
    AddWriters(stream, old_stream);
    v2::UpdateLine(state, stream);
    v2::ReckonStream(state, name, stream);
  }
  state.changes = {};
  return state;
}

v2::State ConvertWithFreedSteps(const v1::State& old) {
  v2::State state = Convert(old);
  std::map<Digest, v1::TilingId> tilings;
  for (const v1::Buffer& freed : std::views::values(old.remembered)) {
    v2::Stream& stream = state.streams.at(freed.stream);
    v2::Stream before = stream;
    AddBuffer(state, old, freed, tilings);
    v2::Buffer& buffer = state.buffers.at(freed.generation);
    buffer.written_bytes = freed.written_bytes;
    v2::FreeIfReleased(state, buffer);
    before.remembered = std::move(stream.remembered);
    stream = std::move(before);
  }
  state.disk_due = old.index;
  state.last_generation = old.last_generation;
  state.changes = {};
  return state;
}

}  // namespace sluice::migration
