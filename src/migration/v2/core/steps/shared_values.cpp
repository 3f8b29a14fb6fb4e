#include "migration/v2/core/steps/shared_values.h"

#include "base/text.h"
#include "migration/v2/protocol/declaration.h"

namespace sluice::migration::v2 {

Result<bool> AddsSharedValues(const Buffer& buffer, const Commit& commit) {
  const std::vector<ArraySpec>& arrays = buffer.declaration().arrays;
  bool adds = false;
  for (const auto& [array, value] : commit.shared) {
    if (array >= arrays.size() || !arrays[array].shared || value.empty() ||
        value.size() != ArrayBytes(arrays[array])) {
      return Fail(Code::kInvalidArgument, "{}: the put does not match its arrays", buffer.Name());
    }
    const auto held = buffer.shared.find(array);
    const bool is_new = held == buffer.shared.end();
    if (is_new ? buffer.sealed.Has(commit.participant) : held->second != value) {
      return Fail(Code::kConflict, "{}: rank {} puts the shared array {} {}", buffer.Name(),
                  commit.participant, Quoted(arrays[array].name),
                  is_new ? "after it has sealed" : "with other bytes than were put before");
    }
    adds = adds || is_new;
  }
  return adds;
}

}  // namespace sluice::migration::v2
