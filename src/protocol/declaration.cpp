#include "protocol/declaration.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "geometry/box.h"

namespace sluice::core {
namespace {

// Keeps every offset, and every sum over a step, within a signed 64-bit number.
constexpr std::uint64_t kMaxArrayBytes = std::uint64_t{1} << 62U;
constexpr Timeout kMaxFillTimeout = std::chrono::hours(24 * 365);

Status CheckAttribute(const Attribute& attribute) {
  if (Status named = CheckName("attribute", attribute.name); !named) return named;
  const auto fail = [&](std::string_view why) {
    return Fail(Code::kInvalidArgument, "attribute {} {}", Quoted(attribute.name), why);
  };
  const std::size_t element_bytes = SizeOf(attribute.dtype);
  if (element_bytes == 0) return fail("has an unknown type");
  if (attribute.dtype == DType::kText)
    return fail("has the type of an array's text: give it texts");
  if (IsShortFloat(attribute.dtype) || attribute.dtype == DType::kBool) {
    return fail(fmt::format("holds {}, which only arrays may: use {}", DTypeName(attribute.dtype),
                            attribute.dtype == DType::kBool ? "uint8" : "float32"));
  }
  const bool sound = attribute.is_text
                         ? attribute.numbers.empty()
                         : attribute.texts.empty() && attribute.numbers.size() % element_bytes == 0;
  if (!sound) return fail("must hold either texts or whole numbers of its type");
  if (!attribute.is_list &&
      attribute.texts.size() + attribute.numbers.size() / element_bytes != 1) {
    return fail("must have one value, or be a list");
  }
  const auto has_nul = [](const std::string& text) { return text.find('\0') != std::string::npos; };
  return std::ranges::any_of(attribute.texts, has_nul) ? fail("holds a NUL") : Status();
}

template <class Item>
Status CheckAll(const std::vector<Item>& items, std::string_view kind, std::size_t limit,
                Status (*check)(const Item&)) {
  if (items.size() > limit) {
    return Fail(Code::kTooLarge, "{} {}s pass the limit of {}", items.size(), kind, limit);
  }
  std::set<std::string_view> names;
  for (const Item& item : items) {
    if (Status valid = check(item); !valid) return valid;
    if (!names.insert(item.name).second) {
      return Fail(Code::kInvalidArgument, "{} {} is declared twice", kind, Quoted(item.name));
    }
  }
  return {};
}

Status CheckAttributes(const std::vector<Attribute>& attributes) {
  return CheckAll(attributes, "attribute", kMaxArrays, CheckAttribute);
}

std::uint64_t AttributeBytes(const std::vector<Attribute>& attributes) {
  std::uint64_t bytes = 0;
  for (const Attribute& attribute : attributes) {
    bytes += attribute.name.size() + attribute.numbers.size();
    for (const std::string& text : attribute.texts) bytes += text.size() + 1;
  }
  return bytes;
}

// These go through the ledger, which every node holds.
Status CheckLedgerBytes(const Declaration& declaration) {
  std::uint64_t bytes = AttributeBytes(declaration.attributes);
  for (const ArraySpec& array : declaration.arrays) bytes += AttributeBytes(array.attributes);
  if (bytes > kMaxAttributeBytes) {
    return Fail(Code::kTooLarge,
                "the attributes take {}, and the limit is {}: put an array instead",
                FormatSize(bytes), FormatSize(kMaxAttributeBytes));
  }
  if (SharedBytes(declaration) > kMaxSharedBytes) {
    return Fail(Code::kTooLarge,
                "the shared arrays take over {} together: have one rank put the larger ones",
                FormatSize(kMaxSharedBytes));
  }
  return {};
}

std::string DifferentAttribute(const std::vector<Attribute>& first,
                               const std::vector<Attribute>& second) {
  const auto [was, now] = std::ranges::mismatch(first, second);
  if (std::ranges::is_permutation(first, second)) return "the same attributes in another order";
  return "another attribute " + Quoted(was != first.end() ? was->name : now->name);
}

Status CheckArray(const ArraySpec& array) {
  if (Status named = CheckName("array", array.name); !named) return named;
  const auto fail = [&](Code code, std::string_view why) {
    return Fail(code, "array {} {}", Quoted(array.name), why);
  };
  const std::size_t element_bytes = SizeOf(array.dtype);
  if (element_bytes == 0) return fail(Code::kInvalidArgument, "has an unknown type");
  if (array.shape.size() > kMaxAxes) {
    return fail(Code::kTooLarge, fmt::format("has more than {} axes", kMaxAxes));
  }
  std::uint64_t bytes = element_bytes;
  for (const std::uint64_t extent : array.shape) {
    if (extent > kMaxArrayBytes / bytes) return fail(Code::kTooLarge, "passes 2^62 bytes");
    bytes *= std::max<std::uint64_t>(extent, 1);
  }
  // To C++, a char is an integer.
  const bool is_typed = array.fill.given_as && array.dtype != DType::kText;
  if (!array.fill.empty() &&
      (array.fill.size() != element_bytes || (is_typed && array.fill.given_as != array.dtype))) {
    return fail(Code::kInvalidArgument, "has a fill value of another type");
  }
  if (array.dtype == DType::kText && !array.fill.empty() && array.fill.front() != std::byte{0}) {
    return fail(Code::kInvalidArgument, "holds text, whose fill value can only be NUL");
  }
  if (const std::uint32_t most = MantissaBits(array.dtype); array.keep_bits > most) {
    return fail(Code::kInvalidArgument,
                most == 0 ? fmt::format("holds {}, and keep_bits is only for real floats",
                                        DTypeName(array.dtype))
                          : fmt::format("has keep_bits of {}, and the mantissa of {} has only {}",
                                        array.keep_bits, DTypeName(array.dtype), most));
  }
  if (array.convertible && MantissaBits(array.dtype) == 0) {
    return fail(
        Code::kInvalidArgument,
        fmt::format("holds {}, and only real floats are convertible", DTypeName(array.dtype)));
  }
  if (!array.dims.empty() && array.dims.size() != array.shape.size()) {
    return fail(Code::kInvalidArgument, "must name all its axes or none");
  }
  const auto too_long = [](const std::string& text) { return text.size() > kMaxNameBytes; };
  if (too_long(array.units) || std::ranges::any_of(array.dims, too_long)) {
    return fail(Code::kTooLarge, fmt::format("has a label over {} bytes", kMaxNameBytes));
  }
  return CheckAttributes(array.attributes).map_error([&](Error error) {
    error.message = fmt::format("array {}: {}", Quoted(array.name), error.message);
    return error;
  });
}

Status CheckGroup(const ConsumerGroup& group) {
  if (group.ranks == 0) {
    return Fail(Code::kInvalidArgument, "consumer group {} has no ranks", Quoted(group.name));
  }
  return CheckName("consumer group", group.name);
}

std::string Describe(const ArraySpec& array) {
  return fmt::format("{} {}[{}]", Quoted(array.name), DTypeName(array.dtype),
                     fmt::join(array.shape, ", "));
}

}  // namespace

Status CheckName(std::string_view kind, std::string_view name) {
  if (name.empty()) return Fail(Code::kInvalidArgument, "the {} name is empty", kind);
  if (name.size() > kMaxNameBytes) {
    return Fail(Code::kTooLarge, "the {} name has {} bytes; the limit is {}", kind, name.size(),
                kMaxNameBytes);
  }
  if (name.find('\0') != std::string_view::npos) {
    return Fail(Code::kInvalidArgument, "the {} name {} holds a NUL", kind, Quoted(name));
  }
  return {};
}

Status CheckDeclaration(const Declaration& declaration) {
  if (Status valid = CheckAll(declaration.arrays, "array", kMaxArrays, CheckArray); !valid) {
    return valid;
  }
  if (Status valid =
          CheckAll(declaration.consumers, "consumer group", kMaxConsumerGroups, CheckGroup);
      !valid) {
    return valid;
  }
  if (Status valid = CheckAttributes(declaration.attributes); !valid) return valid;
  if (Status fits = CheckLedgerBytes(declaration); !fits) return fits;
  std::uint64_t consumers = 0;
  for (const ConsumerGroup& group : declaration.consumers) consumers += group.ranks;
  if (declaration.participants == 0) {
    return Fail(Code::kInvalidArgument, "a step needs at least one participant");
  }
  if (declaration.participants > kMaxRanks || consumers > kMaxRanks) {
    return Fail(Code::kTooLarge, "{} participants and {} consumers: the limit is {} of each",
                declaration.participants, consumers, kMaxRanks);
  }
  if (declaration.fill_timeout <= Timeout::zero() || declaration.fill_timeout > kMaxFillTimeout) {
    return Fail(Code::kInvalidArgument, "the fill timeout must be between 1 ms and a year");
  }
  if (declaration.open_steps > kMaxOpenSteps) {
    return Fail(Code::kTooLarge, "{} open steps pass the limit of {}", declaration.open_steps,
                kMaxOpenSteps);
  }
  if (declaration.queue_limit > 0 && declaration.open_steps > declaration.queue_limit) {
    return Fail(Code::kInvalidArgument,
                "{} steps can never be open at once under a queue limit of {}",
                declaration.open_steps, declaration.queue_limit);
  }
  return {};
}

std::uint64_t ExpectedBytes(const Declaration& declaration) {
  std::uint64_t bytes = 0;
  for (const ArraySpec& array : declaration.arrays) {
    bytes = std::min(bytes + ArrayBytes(array), kMaxArrayBytes);
  }
  return std::min(bytes, declaration.expected_bytes.value_or(bytes));
}

std::uint64_t ArrayBytes(const ArraySpec& array) {
  return geometry::Elements(array.shape) * SizeOf(array.dtype);
}

std::uint64_t SharedBytes(const Declaration& declaration) {
  std::uint64_t bytes = 0;
  for (const ArraySpec& array : declaration.arrays) {
    if (array.shared) bytes = std::min(bytes + ArrayBytes(array), kMaxArrayBytes);
  }
  return bytes;
}

std::optional<std::size_t> FindGroup(const Declaration& declaration, std::string_view name) {
  const auto found = std::ranges::find(declaration.consumers, name, &ConsumerGroup::name);
  if (found == declaration.consumers.end()) return std::nullopt;
  return found - declaration.consumers.begin();
}

std::string Difference(const Declaration& first, const Declaration& second) {
  const auto differ = [](std::string_view what, const auto& was, const auto& now) {
    return fmt::format("{} {}, not {}", what, was, now);
  };
  if (first.participants != second.participants) {
    return differ("participants:", first.participants, second.participants);
  }
  if (first.arrays.size() != second.arrays.size()) {
    return differ("arrays:", first.arrays.size(), second.arrays.size());
  }
  if (const auto [was, now] = std::ranges::mismatch(first.arrays, second.arrays);
      was != first.arrays.end()) {
    if (Describe(*was) != Describe(*now)) return differ("array", Describe(*was), Describe(*now));
    if (was->attributes != now->attributes) {
      return fmt::format("{} for {}", DifferentAttribute(was->attributes, now->attributes),
                         Quoted(was->name));
    }
    if (was->shared != now->shared)
      return differ(Quoted(was->name) + " shared:", was->shared, now->shared);
    if (was->fixed != now->fixed)
      return differ(Quoted(was->name) + " fixed:", was->fixed, now->fixed);
    if (was->convertible != now->convertible) {
      return differ(Quoted(was->name) + " convertible:", was->convertible, now->convertible);
    }
    if (was->keep_bits != now->keep_bits) {
      return differ(Quoted(was->name) + " keep_bits:", was->keep_bits, now->keep_bits);
    }
    return fmt::format("another fill value, units or axis names for {}", Quoted(was->name));
  }
  if (first.consumers != second.consumers) {
    return std::ranges::is_permutation(first.consumers, second.consumers)
               ? "the same consumers in another order"
               : "other consumers";
  }
  if (first.fill_timeout != second.fill_timeout) {
    return differ("fill timeout in ms:", first.fill_timeout.count(), second.fill_timeout.count());
  }
  if (first.queue_limit != second.queue_limit) {
    return differ("queue limit:", first.queue_limit, second.queue_limit);
  }
  if (first.attributes != second.attributes) {
    return DifferentAttribute(first.attributes, second.attributes);
  }
  if (first.keep_newest != second.keep_newest) {
    return differ("keep newest:", first.keep_newest, second.keep_newest);
  }
  if (first.open_steps != second.open_steps) {
    return differ("open steps:", first.open_steps, second.open_steps);
  }
  if (first.puts_per_rank != second.puts_per_rank) {
    return differ("puts per rank:", first.puts_per_rank, second.puts_per_rank);
  }
  return "other expected bytes";
}

std::string NameOf(std::string_view stream, Step step) {
  return fmt::format("stream {} step {}", Quoted(stream), step);
}

}  // namespace sluice::core
