#include "core/steps/fixed_arrays.h"

#include "base/codec.h"
#include "core/records/staged_step.h"

namespace sluice::core {
namespace {

// Neither hash depends on the order of the arrays, or on the others among them.
std::optional<FixedArrays> FixedOf(const StagedStep& staged, const Commit& seal,
                                   std::uint64_t added) {
  FixedArrays fixed{.epoch = staged.epoch, .sum = staged.contents.fixed_sum + added};
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  bool any = false;
  for (std::uint32_t number = 0; number < arrays.size(); ++number) {
    const ArraySpec& array = arrays[number];
    if (!array.fixed) continue;
    any = true;
    Bytes form;
    codec::Writer out(form);
    out.Write(array.name);
    out.Write(array.dtype);
    out.Write(array.shape);
    out.Write(array.fill);
    out.Write(array.shared);
    out.Write(array.keep_bits);
    fixed.forms += DigestOf(form).low;
    for (const SharedValues* values : {&staged.contents.shared, &seal.shared}) {
      const auto value = values->find(number);
      if (value == values->end()) continue;
      out.Write(value->second);
      fixed.sum += DigestOf(form).low;
      break;
    }
  }
  return any ? std::optional(fixed) : std::nullopt;
}

}  // namespace

Result<std::optional<FixedArrays>> FixedAfter(const Stream& stream, const StagedStep& staged,
                                              const Commit& seal, std::uint64_t added) {
  const std::optional<FixedArrays> own = FixedOf(staged, seal, added);
  const std::optional<FixedArrays>& known = stream.fixed;
  if (!own || !known) return own ? own : known;
  // An export may hold steps of several attempts, which come in any order.
  if (staged.origin) return stream.End() == staged.step + 1 ? own : known;
  if (own->forms == known->forms && own->sum == 0 && known->sum != 0) {
    return Fail(Code::kConflict,
                "{} lacks the values of its fixed arrays: every new writer must put its part of "
                "them once",
                staged.Name());
  }
  if (own->epoch != known->epoch || own == known) return own;
  if (own->forms != known->forms) {
    return Fail(Code::kConflict,
                "{} declares other fixed arrays than the stream has, by name, type, shape, "
                "precision or fill "
                "value: rewind to change them",
                staged.Name());
  }
  return Fail(Code::kConflict,
              "{} has other values in its fixed arrays than the stream has, from this rank or "
              "another: every new writer must put its part of them once, and other values need a "
              "rewind",
              staged.Name());
}

}  // namespace sluice::core
