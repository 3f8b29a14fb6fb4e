#include "client/writing/fixed_order.h"

#include <algorithm>

namespace sluice::client {

bool MayChangeSeals(const PutCall& call) {
  if (!call.valid || call.saved) return false;
  if (call.fixed) return !call.seal && call.fixed->HasFresh();  // See Writing::RepeatApart.
  return (call.seal || !call.pieces.empty()) && (!call.schema || call.schema->has_fixed());
}

bool MustLoadInTurn(const WriterState& writer, const PutCall& call) {
  if (!call.schema || !call.schema->has_fixed()) return false;
  return (call.seal || HasFixed(*call.schema, call.pieces)) &&
         std::ranges::any_of(writer.queue, [](const Queued& earlier) {
           return earlier.put != nullptr && MayChangeSeals(*earlier.put);
         });
}

}  // namespace sluice::client
