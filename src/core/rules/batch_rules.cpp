#include "core/rules/rules.h"

namespace sluice::core {

Status Apply(StreamContext& /*context*/, CommitBatch& /*batch*/) {
  return Fail(Code::kInvalidArgument, "this release takes no batches of puts");
}

}  // namespace sluice::core
