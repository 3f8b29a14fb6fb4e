#include "node/leader/spill_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/admission/admission.h"
#include "core/budget/line.h"
#include "core/cluster/room.h"
#include "core/streams/holders.h"
#include "core/streams/order.h"
#include "core/windows/grants.h"
#include "core/windows/price.h"
#include "core/windows/quotas.h"
#include "protocol/declaration.h"

namespace sluice::node {
namespace {

// Readers that free a step this often make room faster than flash would.
constexpr Duration kLagAfter = 500ms;
// A node that is this far behind the others with a copy may have failed flash.
constexpr Duration kSlowerNodePatience = 5s;
// A put with a longer timeout, or none, is held for its readers no longer than a default one.
constexpr Timeout kLongestPatience = 60s;
// While nobody waits, small steps gather until each node has about this much to write.
constexpr std::int64_t kWorthwhileBytes = kMiB;

// Among the patterns of quotas, this one stands for all of memory.
constexpr std::string_view kAllStreams = "*";

// What is on its way to flash of the streams that a pattern names.
enum class Relief : std::uint8_t {
  kNone,
  kRest,   // What is left of a step, on the nodes that were slower.
  kWhole,  // Some step that is still in memory.
};

struct Pressure {
  std::int64_t flash_free = 0;
  bool has_flash = false;
  std::uint64_t spilled_bytes = 0;
  // The patterns under which some step waits for room. Only their own streams can relieve them.
  std::map<std::string_view, Relief> waits{};

  // The least of any wait that would end if this stream's backlog left memory.
  [[nodiscard]] std::optional<Relief> ReliefBeside(std::string_view stream) const {
    std::optional<Relief> least;
    for (const auto& [pattern, relief] : waits) {
      if (core::Matches(pattern, stream)) least = std::min(least.value_or(relief), relief);
    }
    return least;
  }
  void NoteRelief(std::string_view stream, Relief coming) {
    for (auto& [pattern, relief] : waits) {
      if (core::Matches(pattern, stream)) relief = std::max(relief, coming);
    }
  }
};

// For a step that was sent to flash. A dead node will not finish its part.
Relief ReliefFrom(const core::State& state, const core::StagedStep& staged) {
  if (!staged.MayLeaveMemory() || core::HeldBy(state, staged) == 0) return Relief::kNone;
  const auto resident = [](const core::Share& share) { return share.resident() > 0; };
  return std::ranges::all_of(std::views::values(staged.storage.shares), resident) ? Relief::kWhole
                                                                                  : Relief::kRest;
}

Pressure PressureOf(const core::State& state) {
  Pressure pressure;
  if (core::RoomIsVital(state)) pressure.waits.try_emplace(kAllStreams);
  for (const core::Node& node : state.nodes) {
    if (TakesPuts(node.state())) {
      pressure.flash_free += static_cast<std::int64_t>(core::UsableFlash(node));
      pressure.has_flash |= node.info.flash_bytes > 0;
    }
  }
  std::optional<core::Grants> grants;
  if (!state.quotas.empty()) grants.emplace(state);
  for (const auto& [generation, staged] : state.steps) {
    if (!staged.room.reservation && !core::OverQueueLimit(state, staged)) {
      const std::string* quota =
          grants ? grants->QuotaThatHolds(staged, core::RoomToAdmit(state, staged)) : nullptr;
      pressure.waits.try_emplace(quota != nullptr ? std::string_view(*quota) : kAllStreams);
    }
  }
  for (const auto& [generation, staged] : state.steps) {
    if (!staged.flash.sent() || staged.storage.shares.empty()) continue;
    pressure.flash_free -= static_cast<std::int64_t>(staged.contents.stored_bytes);
    const auto shares = std::views::values(staged.storage.shares);
    for (const core::Share& share : shares) pressure.spilled_bytes += share.spilled;
    pressure.NoteRelief(staged.stream, ReliefFrom(state, staged));
  }
  return pressure;
}

// Readers who are taking a step back from flash need the device more than the next spill does.
bool CatchingUp(const core::State& state, const core::Stream& stream) {
  const core::StagedStep& oldest = state.steps.at(stream.steps.live.begin()->second);
  return oldest.state() == BufferState::kReading && oldest.evicted();
}

// A pause in reading ends by itself. But readers that have never come, or that wait for the oldest
// step to be finished, may do nothing until the producers get further.
bool ReadersMayNeedMore(const core::State& state, const core::Stream& stream) {
  const core::StagedStep* const first = core::OldestInWindow(state, stream);
  if (first == nullptr) return false;
  const core::StagedStep& oldest = *first;
  if (!oldest.complete() || oldest.holders.awaits_subscriber) return true;
  std::vector<bool> seen;
  for (const core::GroupProgress& group : oldest.holders.groups) {
    const auto known = stream.news.groups.find(oldest.GroupName(seen.size()));
    const bool has_read = stream.history.freed_steps > 0 &&
                          (known == stream.news.groups.end() || known->second.reached > 0);
    seen.push_back(has_read || group.released.count > 0);
  }
  const auto see = [&](const core::Consumer& consumer) {
    if (const auto group = core::FindGroup(oldest, consumer.group)) seen[*group] = true;
  };
  for (const auto& holder : std::views::keys(oldest.opens.pins)) see(holder.first);
  std::ranges::for_each(std::views::keys(oldest.opens.unpinned_at), see);
  return std::ranges::count(seen, false) > 0;
}

Duration TimeFor(std::uint64_t bytes, std::uint64_t bytes_per_s) {
  const std::chrono::duration<double> time(
      static_cast<double>(bytes) / static_cast<double>(std::max<std::uint64_t>(bytes_per_s, 1)));
  return std::chrono::ceil<Duration>(std::min<std::chrono::duration<double>>(time, 24h));
}

struct DeviceTimes {
  Duration write;
  Duration read;
};

// Those of the node that has most of the step, for which readers wait. They read no parity.
DeviceTimes TimesOf(const core::State& state, const core::StagedStep& staged,
                    const FlashSpeed& speed) {
  const std::uint64_t most =
      std::ranges::max(std::views::values(staged.storage.shares), {}, &core::Share::bytes).bytes;
  // A packed step's written bytes say nothing of its parity, so its stripes are taken to be full.
  const double data_share =
      std::min(static_cast<double>(staged.contents.written_bytes) /
                   static_cast<double>(staged.contents.stored_bytes),
               static_cast<double>(state.policy.data) / (state.policy.data + state.policy.parity));
  return {TimeFor(most, speed.write_bytes_per_s),
          std::chrono::ceil<Duration>(TimeFor(most, speed.read_bytes_per_s) * data_share)};
}

// For how long the stream's readers leave the device to a step's write and read.
Duration SpareTime(const core::State& state, const core::Stream& stream, Duration between_frees) {
  if (!state.steps.at(stream.steps.live.begin()->second).evicted()) return Duration::max();
  return CatchingUp(state, stream) ? Duration::zero() : between_frees * 3 / 4;
}

// How much later the readers would get through a step if it were evicted.
Duration DelayOf(DeviceTimes times, Duration spare) {
  return times.write + times.read <= spare ? times.read : times.write + times.read;
}

std::int64_t WorthwhileBytes(const core::State& state, std::int64_t total_room) {
  return std::min(kWorthwhileBytes * std::ssize(state.nodes), total_room / 16);
}

}  // namespace

void SpillPolicy::Hear(const wire::Heartbeat& heartbeat, Duration now) {
  if (heartbeat.flash_speed) speeds_[heartbeat.node] = *heartbeat.flash_speed;
  for (const auto& [generation, patience] : heartbeat.patience) {
    Duration& ends = patience_ends_.try_emplace(generation, Duration::max()).first->second;
    ends = std::min(ends, now + std::clamp<Timeout>(patience, Timeout(), kLongestPatience));
  }
}

std::vector<core::StepCommand> SpillPolicy::Review(Duration now) {
  std::erase_if(patience_ends_, [this](const auto& entry) {
    const core::StagedStep* staged = state_.FindStep(entry.first);
    return staged == nullptr || staged->room.reservation;
  });
  const std::int64_t total_room = core::TotalRoom(state_);
  std::vector<Lagging> lagging = WatchStreams(total_room, now);
  if (lagging.empty() || !FindCandidates(lagging, total_room, now)) return {};

  Duration patience_ends = Duration::max();
  for (const auto& [generation, ends] : patience_ends_) {
    if (ends < patience_ends && !core::OverQueueLimit(state_, state_.steps.at(generation))) {
      patience_ends = ends;
    }
  }
  const std::optional<FlashSpeed> speed = Speed();
  const bool vital = core::RoomIsVital(state_);
  std::vector<core::StepCommand> commands;
  for (const auto& [stream, watch, candidates] : lagging) {
    watch->patience_ends = std::min(watch->patience_ends, patience_ends);
    if (candidates.empty()) continue;
    const bool needed = vital || now >= watch->patience_ends || ReadersMayNeedMore(state_, *stream);
    const Duration since_freed = now - watch->freed_at.value_or(now);
    const bool paused = since_freed > 2 * watch->between_frees;
    const Duration spare = SpareTime(state_, *stream, std::max(watch->between_frees, since_freed));
    // A little is copied even so. That times the devices, and is ready should the need arise.
    std::int64_t to_copy_ahead = WorthwhileBytes(state_, total_room);
    for (const core::StagedStep* staged : candidates) {
      if (needed || staged->contents.stored_bytes == 0 ||
          (speed && watch->account.Pay(DelayOf(TimesOf(state_, *staged, *speed), spare), paused))) {
        commands.push_back({staged->generation, core::StartSpill{}});
        continue;
      }
      if (!staged->flash.sent()) commands.push_back({staged->generation, core::CopyAhead{}});
      to_copy_ahead -= static_cast<std::int64_t>(staged->contents.stored_bytes);
      if (to_copy_ahead <= 0) break;
    }
  }
  return commands;
}

std::vector<SpillPolicy::Lagging> SpillPolicy::WatchStreams(std::int64_t total_room, Duration now) {
  std::vector<Lagging> lagging;
  std::map<std::string, Watch> earlier = std::exchange(streams_, {});
  for (const auto& [name, stream] : state_.streams) {
    if (stream.steps.live.empty() && (stream.closed() || stream.writers.attached == 0)) continue;
    auto known = earlier.extract(name);
    Watch& watch = (known ? streams_.insert(streams_.end(), std::move(known))
                          : streams_.try_emplace(streams_.end(), name))
                       ->second;
    const auto step_bytes = static_cast<std::int64_t>(
        std::clamp<std::uint64_t>(stream.newest.expected_bytes, kMiB, std::uint64_t{1} << 60U));
    const bool freed =
        std::exchange(watch.freed_steps, stream.history.freed_steps) != stream.history.freed_steps;
    if (freed || !watch.freed_at) {
      watch.between_frees = now - std::exchange(watch.freed_at, now).value_or(now);
    }
    watch.account.Note(
        {.finished_steps =
             stream.history.freed_steps + stream.steps.live.size() - stream.steps.unfinished.size(),
         .held = !stream.steps.unfinished.empty() &&
                 !state_.steps.at(stream.steps.live.at(*stream.steps.unfinished.begin()))
                      .room.reservation,
         .freed = freed,
         .steps_in_memory = total_room / step_bytes},
        now);

    const bool readable = stream.steps.live.size() > stream.steps.unfinished.size();
    if (freed || !readable) {
      watch.freeing_due_since.reset();
      watch.patience_ends = Duration::max();
    }
    if (readable && !watch.freeing_due_since) watch.freeing_due_since = now;
    if (readable && now - *watch.freeing_due_since >= kLagAfter)
      lagging.push_back({&stream, &watch});
  }
  return lagging;
}

bool SpillPolicy::FindCandidates(std::vector<Lagging>& lagging, std::int64_t total_room,
                                 Duration now) {
  Pressure pressure = PressureOf(state_);
  const bool plenty =
      !pressure.waits.contains(kAllStreams) && core::FreeRoom(state_).safe > total_room / 2;
  if (plenty && pressure.waits.empty()) return false;
  if (std::exchange(spilled_bytes_, pressure.spilled_bytes) != pressure.spilled_bytes) {
    spilled_at_ = now;
  }
  const Relief enough = now - spilled_at_ < kSlowerNodePatience ? Relief::kRest : Relief::kWhole;

  std::int64_t found_bytes = 0;
  core::FlashQuotas quotas(state_);
  for (auto& [stream, watch, candidates] : lagging) {
    const std::string& name = state_.steps.at(stream->steps.live.begin()->second).stream;
    const bool awaited = pressure.ReliefBeside(name).has_value();
    if (!awaited && (plenty || CatchingUp(state_, *stream))) continue;
    // The newest first, since it will be read last. LRU would pick the very next to be read.
    for (const auto& [step, generation] : std::views::reverse(stream->steps.live)) {
      const core::StagedStep& staged = state_.steps.at(generation);
      const auto bytes = static_cast<std::int64_t>(staged.contents.stored_bytes);
      if (staged.OfferedForEviction() || !staged.MayLeaveMemory()) continue;
      if (core::OnlyLags(staged) && !core::HasOwnRoom(staged)) continue;  // It is skipped instead.
      // An empty step frees nothing, but would otherwise be a reboot's gap in the backlog.
      if (bytes == 0 && pressure.has_flash) candidates.push_back(&staged);
      if (bytes == 0 || staged.storage.shares.empty()) continue;  // Or it is wholly lost.
      if (!staged.flash.sent()) {
        const bool relief_coming = pressure.ReliefBeside(name) >= enough;
        if (bytes > pressure.flash_free) {
          if (pressure.has_flash && awaited && !relief_coming &&
              warnings_.Due(Instant(now), kWarningPeriod)) {
            spdlog::warn("flash has no room for {}, so puts wait: release steps, or raise --flash",
                         staged.Name());
          }
          continue;
        }
        const std::int64_t limit = staged.declaration().queue_limit;
        const bool queue_fits =
            limit > 0 && core::ReservationFor(state_, staged) <= total_room / limit;
        const bool read_next = step == stream->steps.live.begin()->first;
        if (awaited ? read_next && relief_coming : read_next || queue_fits) {
          continue;
        }
        if (!quotas.TryTake(staged)) continue;
        pressure.flash_free -= bytes;
        pressure.NoteRelief(name, Relief::kWhole);
      }
      candidates.push_back(&staged);
      found_bytes += bytes;
    }
    std::ranges::stable_partition(candidates,
                                  [](const core::StagedStep* one) { return one->flash.sent(); });
  }
  return !pressure.waits.empty() || found_bytes >= WorthwhileBytes(state_, total_room);
}

std::optional<FlashSpeed> SpillPolicy::Speed() const {
  FlashSpeed sum;
  std::uint64_t timed = 0;
  for (const core::Node& node : state_.nodes) {
    const auto speed = speeds_.find(node.info.id);
    if (!TakesPuts(node.state()) || speed == speeds_.end()) continue;
    ++timed;
    sum.read_bytes_per_s += speed->second.read_bytes_per_s;
    sum.write_bytes_per_s += speed->second.write_bytes_per_s;
  }
  if (timed == 0) return std::nullopt;
  return FlashSpeed{sum.read_bytes_per_s / timed, sum.write_bytes_per_s / timed};
}

}  // namespace sluice::node
