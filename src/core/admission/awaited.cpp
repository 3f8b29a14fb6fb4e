#include "core/admission/awaited.h"

#include <algorithm>
#include <ranges>

#include "core/budget/dormancy.h"
#include "core/windows/window.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// They are not counted against the ledger's memory.
constexpr std::size_t kMostAwaited = 1024;

}  // namespace

Status Apply(State& state, const AwaitStream& await) {
  if (Status named = CheckName("stream", await.name); !named) return named;
  auto& awaited = state.awaited_streams;
  std::erase_if(awaited, [&](const auto& entry) { return !HasUnknownSize(state, entry.first); });
  if (HasUnknownSize(state, await.name)) {
    if (awaited.size() < kMostAwaited || awaited.contains(await.name)) {
      awaited[await.name] = state.index;
    }
    return {};
  }
  auto& [name, stream] = *state.streams.find(await.name);
  RenewClaim(state, name, stream);
  return {};
}

Status Apply(State& state, const EndAwait& end) {
  std::erase_if(state.awaited_streams,
                [&](const auto& entry) { return entry.second == end.awaited_at; });
  state.changes->room = true;
  return {};
}

}  // namespace sluice::core
