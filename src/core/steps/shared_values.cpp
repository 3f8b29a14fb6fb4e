#include "core/steps/shared_values.h"

#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::core {

Result<bool> AddsSharedValues(const StagedStep& staged, const Commit& commit) {
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  bool adds = false;
  for (const auto& [array, value] : commit.shared) {
    if (array >= arrays.size() || !arrays[array].shared || value.empty() ||
        value.size() != ArrayBytes(arrays[array])) {
      return Fail(Code::kInvalidArgument, "{}: the put does not match its arrays", staged.Name());
    }
    const auto held = staged.contents.shared.find(array);
    const bool is_new = held == staged.contents.shared.end();
    if (is_new ? staged.sealed.Has(commit.participant) : held->second != value) {
      return Fail(Code::kConflict, "{}: rank {} puts the shared array {} {}", staged.Name(),
                  commit.participant, Quoted(arrays[array].name),
                  is_new ? "after it has sealed" : "with other bytes than were put before");
    }
    adds = adds || is_new;
  }
  return adds;
}

}  // namespace sluice::core
