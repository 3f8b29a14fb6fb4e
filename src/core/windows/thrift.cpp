#include "core/windows/thrift.h"

#include "core/cluster/room.h"
#include "core/windows/promise.h"
#include "core/windows/quotas.h"
#include "core/windows/window.h"

namespace sluice::core {

bool MustCutFinely(const State& state, const StagedStep& staged, std::uint64_t bytes) {
  if (bytes >= std::uint64_t{state.policy.min_fragment_bytes} * state.policy.data ||
      !OutrunsReservation(staged)) {
    return false;
  }
  if (MemoryCapOf(state, staged.stream)) return true;
  const Load& own_window = state.streams.at(staged.stream).room.counted.value;
  const std::int64_t for_others = MostKeptForWindows(state) - ReservationFor(state, own_window);
  return std::cmp_less(FreeRoom(state).safe - for_others, MoreForSmallPuts(state, staged));
}

bool MustUseEveryHost(const State& state) {
  return std::cmp_less(RoomAroundAHost(state), state.promised_bytes);
}

}  // namespace sluice::core
