#include "core/windows/loan_price.h"

#include <algorithm>
#include <ranges>

#include "core/records/metadata.h"
#include "core/streams/holders.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

// A needed step gets so much of the ledger's own share whatever backlogs do: the eighth that they
// leave, and its overdraft.
std::uint64_t Unborrowed(const State& state) { return OwnBudget(state) / 8 * 3; }

}  // namespace

void NoteRecords(const State& state, Stream& stream, const StagedStep& staged) {
  const std::uint64_t last = staged.metadata.whole;
  const std::uint64_t largest = std::max(last, stream.room.records.value_or(RecordSizes{}).largest);
  if (stream.room.records || FloorSteps(stream) * last > Unborrowed(state))
    stream.room.records = {last, largest};
}

// Steps pass their loans on when they are freed. So does one whose catalog is away, since that has
// the recall loan.
std::int64_t LoanToCome(const State& state, const Stream& stream, std::uint64_t records) {
  std::uint32_t steps = FloorSteps(stream);
  const std::uint64_t wanted = steps * records;
  if (wanted <= Unborrowed(state)) return 0;
  std::uint64_t held = 0;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    const StagedStep& staged = state.steps.at(generation);
    if (HasOwnRoom(staged)) continue;
    held += staged.metadata.whole + staged.metadata.promised;
    if (--steps == 0) break;
  }
  const std::uint64_t loan = Excess(wanted, std::max(held, Unborrowed(state)));
  return static_cast<std::int64_t>(std::min(loan, state.lendable_bytes) * Members(state));
}

void CountRecords(State& state, Stream& stream) {
  const std::uint64_t records =
      stream.room.records ? FloorSteps(stream) * stream.room.records->largest : 0;
  state.window_records.value += records - std::exchange(stream.room.counted_records.value, records);
}

std::int64_t MostLoansToCome(const State& state) {
  if (state.lendable_bytes == 0) return 0;
  return static_cast<std::int64_t>(Excess(state.window_records.value, Unborrowed(state)) *
                                   Members(state));
}

}  // namespace sluice::core
