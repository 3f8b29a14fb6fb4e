#include "core/steps/fixed_arrays.h"

#include "base/codec.h"
#include "base/text.h"
#include "core/budget/reckoning.h"

namespace sluice::core {
namespace {

std::uint64_t KeyOf(const ArraySpec& array) {
  return DigestOf(Encode(std::pair(array.name, array.shape))).low;
}

FixedCount CountIn(const auto& counts, std::uint64_t key) {
  const auto found = counts.find(key);
  return found != counts.end() ? found->second : FixedCount();
}

// Neither hash depends on the order of the arrays, or on the others among them.
std::optional<FixedArrays> FixedOf(const StagedStep& staged, const Commit& seal, bool repeats) {
  FixedArrays fixed{.epoch = staged.epoch, .sum = staged.contents.fixed_sum};
  if (!repeats) fixed.sum += seal.fixed_sum;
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
    FixedCount count = CountIn(staged.contents.fixed_counts, number);
    if (!repeats) count += CountIn(seal.fixed_counts, number);
    for (const SharedValues* values : {&staged.contents.shared, &seal.shared}) {
      const auto value = values->find(number);
      if (value == values->end()) continue;
      out.Write(value->second);
      fixed.sum += DigestOf(form).low;
      count = {1, 1};
      break;
    }
    if (count.cells > 0) fixed.counts.emplace(KeyOf(array), count);
  }
  return any ? std::optional(fixed) : std::nullopt;
}

// A new attempt may have other values, and may leave out cells that held the fill value. But with
// fewer of both, some writer has not put its part.
Status CheckNoneLacks(const StagedStep& staged, const FixedArrays& own, const FixedArrays& known) {
  for (const ArraySpec& array : staged.declaration().arrays) {
    if (!array.fixed) continue;
    const FixedCount has = CountIn(own.counts, KeyOf(array));
    const FixedCount had = CountIn(known.counts, KeyOf(array));
    if (has.cells >= had.cells || has.values >= had.values) continue;
    return Fail(Code::kConflict,
                "{} lacks values that the fixed array {} had before the rewind, from this rank or "
                "another: every new writer must put its part once, with the fill value where cells "
                "are to be empty",
                staged.Name(), Quoted(array.name));
  }
  return {};
}

}  // namespace

void CountFixed(State& state, StagedStep& staged, const Commit& put) {
  staged.contents.fixed_sum += put.fixed_sum;
  const std::vector<ArraySpec>& arrays = staged.declaration().arrays;
  for (const auto& [number, count] : put.fixed_counts) {
    if (number < arrays.size() && arrays[number].fixed)
      staged.contents.fixed_counts[number] += count;
  }
  if (!put.fixed_counts.empty()) ReckonStep(state, staged);
}

Result<std::optional<FixedArrays>> FixedAfter(const Stream& stream, const StagedStep& staged,
                                              const Commit& seal, bool repeats) {
  std::optional<FixedArrays> own = FixedOf(staged, seal, repeats);
  const std::optional<FixedArrays>& known = stream.fixed;
  if (!own || !known) return own ? own : known;
  // An export may hold steps of several attempts, which come in any order.
  if (staged.origin) return stream.End() == staged.step + 1 ? own : known;
  if (own->epoch != known->epoch)
    return CheckNoneLacks(staged, *own, *known).map([&] { return own; });
  if (own->forms == known->forms && own->sum == known->sum) return known;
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
