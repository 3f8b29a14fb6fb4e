#include "core/streams/early_pins.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/records/metadata.h"

namespace sluice::core {

bool MayPinEarly(const State& state, const Stream& stream, const Consumer& consumer) {
  constexpr std::size_t kMostEarlyPins = 1024;
  const auto group = stream.news.groups.find(consumer.group);
  // The pin of a subscriber that has died would keep its step from being skipped.
  return stream.HasLiveWriter() && group != stream.news.groups.end() &&
         consumer.rank < group->second.ranks && group->second.ranks <= kMostEarlyPins &&
         !stream.subscriptions.groups.contains(consumer.group) &&
         stream.early_pins.waiting.size() < kMostEarlyPins &&
         state.metadata_bytes < MetadataBudget(state) / 2;
}

std::optional<Step> LikelyNextStep(const Stream& stream) {
  std::vector<Step> last;
  for (const auto* steps : {&stream.steps.live, &stream.steps.remembered}) {
    std::ranges::copy(std::views::keys(*steps) | std::views::reverse | std::views::take(2),
                      std::back_inserter(last));
  }
  std::ranges::sort(last, std::greater());
  if (last.size() < 2 || last[0] - last[1] > kMaxStep - last[0]) return std::nullopt;
  return last[0] + (last[0] - last[1]);
}

bool MayHaveEnded(const Stream& stream, const Pin& pin) {
  return pin.early && pin.as_of < stream.early_pins.ended_at;
}

void KeepEarlyPin(const State& state, Stream& stream, const Pin& pin) {
  if (!MayPinEarly(state, stream, pin.consumer)) return;
  EarlyPins& pins = stream.early_pins;
  if (std::exchange(pins.epoch, stream.epoch()) != stream.epoch()) pins.waiting.clear();
  pins.waiting[pin.consumer] = pin;
}

void EndEarlyPin(Stream& stream, const Pin& pin, LogIndex now) {
  EarlyPins& pins = stream.early_pins;
  pins.ended_at = now;
  const auto found = pins.waiting.find(pin.consumer);
  if (found != pins.waiting.end() && found->second.token == pin.token) pins.waiting.erase(found);
}

std::vector<Pin> TakeEarlyPins(Stream& stream, Step step) {
  std::vector<Pin> taken;
  std::erase_if(stream.early_pins.waiting, [&](const auto& entry) {
    if (stream.early_pins.epoch != stream.epoch()) return true;
    if (entry.second.step != step) return false;
    taken.emplace_back(entry.second).early = false;
    return true;
  });
  return taken;
}

}  // namespace sluice::core
