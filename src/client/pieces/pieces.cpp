#include "client/pieces/pieces.h"

#include <algorithm>

#include "base/codec.h"
#include "base/effort.h"
#include "base/text.h"
#include "client/pieces/every.h"
#include "client/pieces/shared_stripes.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"
#include "protocol/declaration.h"
#include "transfer/memory/converted.h"

namespace sluice::client {
namespace {

// Data go by position, so an axis that is declared elsewhere would be read as another.
bool Misnamed(const std::vector<std::string>& given, const std::vector<std::string>& declared) {
  if (given.size() != declared.size()) return false;
  for (std::size_t axis = 0; axis < given.size(); ++axis) {
    if (given[axis] != declared[axis] && std::ranges::count(declared, given[axis]) > 0) return true;
  }
  return false;
}

std::string Names(std::vector<std::string> dims) {
  for (std::string& dim : dims) dim = Quoted(dim);
  return fmt::format("({})", fmt::join(dims, ", "));
}

template <class P>
Status CheckPiece(const P& piece, const ArraySpec& array) {
  const auto fail = [&](const std::string& why) {
    return Fail(Code::kInvalidArgument, "array {}: {}", Quoted(array.name), why);
  };
  const bool floats = MantissaBits(piece.dtype) > 0 && MantissaBits(array.dtype) > 0;
  // Not every language has floats of 16 bits, and a wider one holds the same number.
  const bool widens =
      std::is_same_v<P, Target> && IsShortFloat(array.dtype) && !IsShortFloat(piece.dtype);
  if (piece.dtype != array.dtype && !(floats && (array.convertible || widens))) {
    return fail(fmt::format("it holds {}, not {}{}", DTypeName(array.dtype), DTypeName(piece.dtype),
                            floats ? ", and is not declared convertible" : ""));
  }
  if (Misnamed(piece.dims, array.dims)) {
    return fail(fmt::format("its axes are {}, but those of the data are {}: transpose them",
                            Names(array.dims), Names(piece.dims)));
  }
  if (piece.list) {
    if (const Status fits = CheckListed(piece, array.shape); !fits) {
      return Fail(fits.error().code, "array {}: {}", Quoted(array.name), fits.error().message);
    }
  } else if (Status inside = CheckInside(piece.box, array); !inside) {
    return inside;
  }
  if (const Status fits = CheckEvery(piece, array.shape); !fits) return fail(fits.error().message);
  const std::size_t axes = piece.box.count.size();
  if (!piece.strides.empty() && piece.strides.size() != axes) {
    return fail(fmt::format("{} strides for {} axes", piece.strides.size(), axes));
  }
  if (piece.data == nullptr && geometry::Elements(piece.box.count) > 0) {
    return fail("the memory for a box that is not empty is null");
  }
  return {};
}

template <class P>
Result<std::uint32_t> CheckedArrayOf(const Schema& schema, const P& piece) {
  return schema.Find(piece.array).and_then([&](std::uint32_t array) {
    return CheckPiece(piece, schema.declaration().arrays[array]).map([&] { return array; });
  });
}

// The elements of `part`, in memory that holds `whole` with these strides (empty: packed).
geometry::Strided Select(const Box& part, const Box& whole, std::span<const std::int64_t> strides,
                         std::size_t element_bytes) {
  std::array<std::int64_t, kMaxAxes> packed{};
  if (strides.empty()) {
    auto stride = static_cast<std::int64_t>(element_bytes);
    for (std::size_t axis = whole.count.size(); axis-- > 0;) {
      packed[axis] = std::exchange(stride, stride * static_cast<std::int64_t>(whole.count[axis]));
    }
    strides = std::span(packed).first(whole.count.size());
  }
  geometry::Strided pattern = geometry::Strided::Of(part.count, strides, element_bytes);
  for (std::size_t axis = 0; axis < strides.size(); ++axis) {
    pattern.offset +=
        static_cast<std::int64_t>(part.start[axis] - whole.start[axis]) * strides[axis];
  }
  return pattern;
}

Status FillHoles(const Target& target, const ArraySpec& array, const std::vector<Box>& covered,
                 const geometry::Scatterer& out) {
  for (const Box& hole : geometry::Uncovered(target.box, covered)) {
    if (FillOf(array).empty()) {
      return Fail(Code::kHole, "nobody put {} of array {}, and it has no fill value",
                  geometry::Describe(hole), Quoted(array.name));
    }
    Fill(static_cast<std::byte*>(target.data),
         Select(hole, target.box, target.strides, FillOf(array).size()), FillOf(array), out);
  }
  return {};
}

bool Sensible(const core::Plan::Match& match, const core::Plan& plan, const core::Layout& wanted,
              const Declaration& declaration) {
  if (match.wanted >= wanted.size() || match.put >= plan.puts.size()) return false;
  const core::Patch& patch = wanted[match.wanted];
  const core::Patch& stored = match.stored;
  const Placement& put = plan.puts[match.put];
  const std::uint32_t shared_array = std::max(patch.first_array, stored.first_array);
  // In this order, each bound keeps the next one's arithmetic from overflowing.
  return shared_array < patch.first_array + patch.arrays &&
         stored.element_bytes == patch.element_bytes &&
         geometry::Inside(stored.box, declaration.arrays[shared_array].shape) && put.Valid() &&
         stored.arrays <= kMaxArrays && stored.offset <= put.striping.bytes &&
         stored.array_bytes() <= put.striping.bytes && stored.end() <= put.striping.bytes;
}

// Adds the reads for one wanted patch, whose pieces are `targets`, and fills its holes.
Status PreparePatch(const Schema& schema, const core::Patch& wanted,
                    std::span<const Target* const> targets, Matches matches,
                    const geometry::Scatterer& holes, transfer::GetJob& job) {
  std::vector<std::uint64_t> covered_bytes(wanted.arrays);
  std::vector<std::vector<const Box*>> covers(wanted.arrays);
  for (const core::Plan::Match& match : matches) {
    const core::Patch& stored = match.stored;
    const std::optional<Box> shared = geometry::Intersect(wanted.box, stored.box);
    if (!shared) continue;
    Exert(std::min(wanted.arrays, stored.arrays) * std::uint64_t{4});
    const geometry::Strided first_source = Select(*shared, stored.box, {}, wanted.element_bytes);
    const std::uint32_t end =
        std::min(wanted.first_array + wanted.arrays, stored.first_array + stored.arrays);
    for (auto array = std::max(wanted.first_array, stored.first_array); array < end; ++array) {
      const std::size_t index = array - wanted.first_array;
      const Target& target = *targets[index];
      transfer::GetJob::Part& part = job.parts.emplace_back(transfer::GetJob::Part{
          match.put, first_source, static_cast<std::byte*>(target.data),
          Select(*shared, target.box, target.strides, wanted.element_bytes)});
      part.source.offset += static_cast<std::int64_t>(stored.offset + (array - stored.first_array) *
                                                                          stored.array_bytes());
      covered_bytes[index] += first_source.bytes();
      covers[index].push_back(&stored.box);
    }
  }
  for (std::size_t index = 0; index < wanted.arrays; ++index) {
    if (covered_bytes[index] == wanted.array_bytes()) continue;
    std::vector<Box> covered;
    for (const Box* cover : covers[index]) covered.push_back(*cover);
    const ArraySpec& array = schema.declaration().arrays[wanted.first_array + index];
    if (Status filled = FillHoles(*targets[index], array, covered, holes); !filled) return filled;
  }
  return {};
}

// An axis with one index has no neighbours along it.
packing::Grid GridOf(DType dtype, const Source& piece) {
  packing::Grid grid{dtype};
  for (std::size_t axis = 0; axis < piece.box.count.size(); ++axis) {
    const bool listed = piece.list && axis == piece.axis;
    const std::uint64_t count = listed ? piece.list.sorted().indices.size() : piece.box.count[axis];
    if (count > 1) grid.rows = std::exchange(grid.row, count);
  }
  return grid;
}

}  // namespace

ByteView FillOf(const ArraySpec& array) {
  static constexpr std::array<std::byte, 1> kNul{};
  return array.dtype == DType::kText ? ByteView(kNul) : ByteView(array.fill);
}

std::shared_ptr<const Schema> WithOtherFillOfText(const Schema& schema) {
  Declaration other = schema.declaration();
  bool has_text = false;
  for (ArraySpec& array : other.arrays) {
    if (array.dtype != DType::kText) continue;
    if (array.fixed) return nullptr;  // Its hash depends on the fill value.
    array.fill = Bytes(array.fill.empty() ? 1 : 0);
    has_text = true;
  }
  return has_text ? Schema::Of(std::move(other)).value_or(nullptr) : nullptr;
}

Status CheckInside(const Box& box, const ArraySpec& array) {
  if (geometry::Inside(box, array.shape)) return {};
  return Fail(Code::kInvalidArgument, "array {}: the box {} is outside its shape [{}]",
              Quoted(array.name), geometry::Describe(box), fmt::join(array.shape, ", "));
}

Result<std::shared_ptr<const Schema>> Schema::Of(Declaration declaration) {
  if (Status valid = core::CheckDeclaration(declaration); !valid) return Fail(valid.error());
  auto schema = std::make_shared<Schema>();
  schema->digest_ = core::DigestOfDeclaration(declaration);
  schema->has_shared_ = std::ranges::any_of(declaration.arrays, &ArraySpec::shared);
  schema->has_fixed_ = std::ranges::any_of(declaration.arrays, &ArraySpec::fixed);
  for (const ArraySpec& array : declaration.arrays) {
    schema->arrays_.emplace(array.name, schema->arrays_.size());
  }
  schema->declaration_ = std::move(declaration);
  return schema;
}

Result<std::uint32_t> Schema::Find(const std::string& array) const {
  const auto found = arrays_.find(array);
  if (found == arrays_.end()) return Fail(Code::kNoSuchArray, "it has no array {}", Quoted(array));
  return found->second;
}

Result<std::uint32_t> CheckSource(const Schema& schema, const Source& piece) {
  return CheckedArrayOf(schema, piece);
}

template <class P>
Result<std::vector<Numbered<P>>> CheckPieces(const Schema& schema, const std::vector<P>& pieces) {
  if (pieces.size() > kMaxPieces) {
    return Fail(Code::kTooLarge, "{} pieces in one call; the limit is {}", pieces.size(),
                kMaxPieces);
  }
  std::vector<Numbered<P>> order;
  order.reserve(pieces.size());
  for (const P& piece : pieces) {
    const Result<std::uint32_t> array = CheckedArrayOf(schema, piece);
    if (!array) return Fail(array.error());
    const bool all_skipped = piece.list && piece.list.sorted().indices.empty();
    if (geometry::Elements(piece.box.count) > 0 && !all_skipped) order.push_back({*array, &piece});
  }
  const auto place = [](const Numbered<P>& each) {
    static constexpr Digest kNoList;
    const P& piece = *each.piece;
    return std::tie(each.array, piece.box.start, piece.list ? piece.list.sorted().name : kNoList,
                    piece.axis);
  };
  if (!std::ranges::is_sorted(order, {}, place)) std::ranges::stable_sort(order, {}, place);
  return order;
}

template <class P>
Arranged<P> Arrange(std::span<const Numbered<P>> pieces) {
  Arranged<P> arranged;
  arranged.pieces.reserve(pieces.size());
  for (const auto& [array, piece] : pieces) {
    core::Append(arranged.layout, array, SizeOf(piece->dtype), piece->box);
    arranged.pieces.push_back(piece);
  }
  return arranged;
}

template Result<std::vector<Numbered<Source>>> CheckPieces(const Schema&,
                                                           const std::vector<Source>&);
template Result<std::vector<Numbered<Target>>> CheckPieces(const Schema&,
                                                           const std::vector<Target>&);
template Arranged<Target> Arrange(std::span<const Numbered<Target>>);

void Fill(std::byte* base, const geometry::Strided& pattern, ByteView element,
          const geometry::Scatterer& out) {
  std::array<std::byte, 16 * kKiB> chunk;  // NOLINT: written before it is read
  const std::uint64_t bytes = pattern.bytes();
  std::ranges::copy(element, chunk.begin());
  for (std::size_t size = element.size(); size < std::min(bytes, chunk.size()); size *= 2) {
    std::copy_n(chunk.begin(), size, &chunk[size]);
  }
  for (std::uint64_t done = 0; done < bytes; done += chunk.size()) {
    Exert(DivideUp(std::min(chunk.size(), bytes - done),
                   std::min<std::uint64_t>(pattern.run_bytes, 32)));
    out.Scatter(ByteView(chunk).first(std::min(chunk.size(), bytes - done)), base, pattern, done);
  }
}

transfer::PutJob::Part StoredPart(const Source& piece, const ArraySpec& array,
                                  geometry::Strided pattern) {
  transfer::PutJob::Part part{static_cast<const std::byte*>(piece.data), std::move(pattern),
                              piece.may_change};
  part.grid = GridOf(array.dtype, piece);
  if (std::optional<packing::Conversion> conversion =
          packing::Conversion::ToStore(array, piece.dtype)) {
    part.converted = std::make_shared<const transfer::Converted>(
        std::move(part.pattern), std::move(*conversion), array.name);
    part.pattern = {.run_bytes = part.converted->bytes()};
  }
  return part;
}

transfer::PutJob::Part StoredPart(const Source& piece, const ArraySpec& array) {
  return StoredPart(piece, array,
                    geometry::Strided::Of(piece.box.count, piece.strides, SizeOf(piece.dtype)));
}

Status CheckPlan(const Schema& schema, const core::Layout& wanted, const core::Plan& plan,
                 Matches matches) {
  const auto sensible = [&](const core::Plan::Match& match) {
    return Sensible(match, plan, wanted, schema.declaration());
  };
  if (!std::ranges::all_of(matches, sensible) ||
      !std::ranges::is_sorted(matches, {}, &core::Plan::Match::wanted)) {
    return Fail(Code::kSystem, "a node sent a plan that makes no sense");
  }
  return {};
}

Result<transfer::GetJob> PrepareGet(const Schema& schema, const Arranged<Target>& targets,
                                    const core::Plan& plan, Matches matches) {
  if (Status sound = CheckPlan(schema, targets.layout, plan, matches); !sound)
    return Fail(sound.error());
  transfer::GetJob job{.generation = plan.generation, .puts = plan.puts, .on_flash = plan.on_flash};
  job.parts.reserve(matches.size());
  const geometry::Scatterer holes(core::BytesOf(targets.layout));
  std::span<const Target* const> pieces = targets.pieces;
  for (std::uint32_t index = 0; index < targets.layout.size(); ++index) {
    const core::Patch& wanted = targets.layout[index];
    const Matches own = std::ranges::equal_range(matches, index, {}, &core::Plan::Match::wanted);
    Status prepared = PreparePatch(schema, wanted, pieces.first(wanted.arrays), own, holes, job);
    if (!prepared) return Fail(std::move(prepared.error()));
    pieces = pieces.subspan(wanted.arrays);
  }
  ShareStripes(job, {&plan});
  return job;
}

}  // namespace sluice::client
