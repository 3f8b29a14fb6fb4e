// Opening, describing, getting and releasing steps.
#include <algorithm>
#include <utility>

#include "base/text.h"
#include "boundary.h"

using namespace sluice;
using namespace sluice::c;

namespace {

const Reader& Unwrap(const sluice_reader* reader) { return Required(reader, "reader")->reader; }
const OpenStep& Unwrap(const sluice_step* step) { return Required(step, "step")->step; }

sluice_array Describe(const sluice_step& step, std::size_t index) {
  const ArraySpec& spec = step.step.declaration().arrays[index];
  return {.name = spec.name.c_str(),
          .dtype = static_cast<sluice_dtype>(spec.dtype),
          .axes = static_cast<int>(spec.shape.size()),
          .shape = spec.shape.data(),
          .fill = spec.fill.empty() ? nullptr : spec.fill.data(),
          .dims = spec.dims.empty() ? nullptr : step.dims[index].data(),
          .units = spec.units.c_str()};
}

std::vector<std::uint64_t> Flatten(const std::vector<Box>& boxes) {
  std::vector<std::uint64_t> numbers;
  for (const Box& box : boxes) {
    numbers.insert(numbers.end(), box.start.begin(), box.start.end());
    numbers.insert(numbers.end(), box.count.begin(), box.count.end());
  }
  return numbers;
}

void AddAttributes(sluice_step& step, const std::vector<Attribute>& attributes) {
  std::vector<sluice_attribute>& described = step.attributes.emplace_back();
  for (const Attribute& attribute : attributes) {
    sluice_attribute& added = described.emplace_back(sluice_attribute{
        attribute.name.c_str(), attribute.is_text, attribute.is_list,
        static_cast<sluice_dtype>(attribute.dtype),
        attribute.numbers.size() / SizeOf(attribute.dtype), attribute.numbers.data()});
    if (!attribute.is_text) continue;
    std::vector<const char*>& texts = step.texts.emplace_back();
    for (const std::string& text : attribute.texts) texts.push_back(text.c_str());
    added.count = texts.size();
    added.values = static_cast<const void*>(texts.data());
  }
}

Result<std::size_t> IndexOf(const sluice_step* step, const char* array) {
  const auto found = Required(step, "step")->index_of.find(Required(array, "array's name"));
  if (found != step->index_of.end()) return found->second;
  return Fail(Code::kNoSuchArray, "step {} has no array {}", step->step.step(), Quoted(array));
}

Result<std::span<const sluice_attribute>> AttributesOf(const sluice_step* step, const char* array) {
  if (array == nullptr) return Required(step, "step")->attributes.back();
  return IndexOf(step, array).map([&](std::size_t index) {
    return std::span(step->attributes[index]);
  });
}

std::vector<Target> ToTargets(const sluice_target* pieces, const sluice_along* along,
                              const uint64_t* const* every, std::size_t count) {
  std::vector<Target> targets = ToPieces(pieces, along, count);
  for (std::size_t at = 0; every != nullptr && at < count; ++at) {
    if (every[at] == nullptr) continue;
    targets[at].every.assign(every[at], every[at] + targets[at].box.count.size());
  }
  return targets;
}

Result<Region> ToRegion(const sluice_step* step, const sluice_region& given) {
  return IndexOf(step, given.array).map([&](std::size_t index) {
    const std::vector<std::uint64_t>& shape = step->step.declaration().arrays[index].shape;
    Box box;
    for (std::size_t axis = 0; axis < shape.size(); ++axis) {
      box.start.push_back(given.start != nullptr ? given.start[axis] : 0);
      const std::uint64_t rest = shape[axis] - std::min(shape[axis], box.start.back());
      box.count.push_back(given.count != nullptr ? given.count[axis] : rest);
    }
    return Region{given.array, box};
  });
}

}  // namespace

sluice_step::sluice_step(OpenStep opened) : step(std::move(opened)) {
  for (const ArraySpec& spec : step.declaration().arrays) {
    index_of.emplace(spec.name, dims.size());
    std::vector<const char*>& names = dims.emplace_back();
    for (const std::string& name : spec.dims) {
      names.push_back(name.c_str());
    }
    AddAttributes(*this, spec.attributes);
  }
  AddAttributes(*this, step.declaration().attributes);
}

template <>
sluice_step* sluice::c::Wrap<sluice_step, OpenStep>(OpenStep& made) {
  try {
    return std::make_unique<sluice_step>(made).release();
  } catch (const std::bad_alloc&) {
    made.PutBack();
    throw;
  }
}

void sluice_reader_free(sluice_reader* reader) { Destroy(reader); }

sluice_code sluice_open(const sluice_reader* reader, uint64_t number, int64_t timeout_ms,
                        sluice_step** step) {
  return Create(step, [&] { return Unwrap(reader).Open(number, ToTimeout(timeout_ms)); });
}

sluice_code sluice_start_open(const sluice_reader* reader, uint64_t number, int64_t timeout_ms,
                              sluice_call** call) {
  return StartCall(call, [&] { return Unwrap(reader).StartOpen(number, ToTimeout(timeout_ms)); });
}

sluice_code sluice_next(const sluice_reader* reader, int64_t timeout_ms, sluice_step** step) {
  return Create(step, [&] { return Unwrap(reader).Next(ToTimeout(timeout_ms)); });
}

sluice_code sluice_next_of_any(const sluice_client* client, sluice_reader* const* readers,
                               size_t count, int64_t timeout_ms, size_t* which,
                               sluice_step** step) {
  return Create(step, [&] {
    *Required(which, "place for the reader's number") = count;
    std::vector<Reader> all;
    all.reserve(count);
    for (std::size_t place = 0; place < count; ++place) {
      all.push_back(Required(Required(readers, "list of readers")[place], "reader")->reader);
    }
    Arrival first = Required(client, "client")->client.NextOfAny(all, ToTimeout(timeout_ms));
    *which = first.reader.value_or(count);
    return std::move(first.step);
  });
}

sluice_code sluice_start_next(const sluice_reader* reader, int64_t timeout_ms, sluice_call** call) {
  return StartCall(call, [&] { return Unwrap(reader).StartNext(ToTimeout(timeout_ms)); });
}

sluice_code sluice_reader_release(const sluice_reader* reader, uint64_t number,
                                  int64_t timeout_ms) {
  return Guard([&] { return Unwrap(reader).Release(number, ToTimeout(timeout_ms)); });
}

sluice_code sluice_reader_confirm(const sluice_reader* reader, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(reader).Confirm(ToTimeout(timeout_ms)); });
}

uint64_t sluice_step_number(const sluice_step* step) {
  return step != nullptr ? step->step.step() : 0;
}

uint32_t sluice_step_attempt(const sluice_step* step) {
  return step != nullptr ? step->step.attempt() : 0;
}

uint32_t sluice_step_delivery(const sluice_step* step) {
  return step != nullptr ? step->step.delivery() : 0;
}

size_t sluice_step_array_count(const sluice_step* step) {
  return step != nullptr ? step->step.declaration().arrays.size() : 0;
}

sluice_code sluice_step_array(const sluice_step* step, size_t index, sluice_array* array) {
  return Guard([&]() -> Status {
    const std::size_t count = Unwrap(step).declaration().arrays.size();
    if (index >= count) {
      return Fail(Code::kNoSuchArray, "step {} has only {} arrays", step->step.step(), count);
    }
    *Required(array, "place for the description") = Describe(*step, index);
    return {};
  });
}

sluice_code sluice_step_find_array(const sluice_step* step, const char* name, sluice_array* array) {
  return Guard([&] {
    return IndexOf(step, name).map([&](std::size_t index) {
      *Required(array, "place for the description") = Describe(*step, index);
    });
  });
}

sluice_code sluice_step_keep_bits(const sluice_step* step, const char* array, uint32_t* bits) {
  return Guard([&] {
    return IndexOf(step, array).map([&](std::size_t index) {
      *Required(bits, "place for the bits") = step->step.declaration().arrays[index].keep_bits;
    });
  });
}

sluice_code sluice_step_convertible(const sluice_step* step, const char* array, bool* convertible) {
  return Guard([&] {
    return IndexOf(step, array).map([&](std::size_t index) {
      *Required(convertible, "place for the answer") =
          step->step.declaration().arrays[index].convertible;
    });
  });
}

sluice_code sluice_step_fixed(const sluice_step* step, const char* array, bool* fixed) {
  return Guard([&] {
    return IndexOf(step, array).map([&](std::size_t index) {
      *Required(fixed, "place for the answer") = step->step.declaration().arrays[index].fixed;
    });
  });
}

sluice_code sluice_step_attributes(const sluice_step* step, const char* array,
                                   const sluice_attribute** attributes, size_t* count) {
  return Guard([&] {
    *Required(attributes, "place for the attributes") = nullptr;
    *Required(count, "place for the count") = 0;
    return AttributesOf(step, array).map([&](std::span<const sluice_attribute> all) {
      *attributes = all.data();
      *count = all.size();
    });
  });
}

sluice_code sluice_step_find_attribute(const sluice_step* step, const char* array, const char* name,
                                       sluice_attribute* attribute) {
  return Guard([&] {
    const std::string_view wanted = Required(name, "attribute's name");
    return AttributesOf(step, array).and_then([&](std::span<const sluice_attribute> all) -> Status {
      const auto found = std::ranges::find(all, wanted, &sluice_attribute::name);
      if (found == all.end()) {
        return Fail(Code::kNoSuchArray, "step {} has no attribute {}{}", step->step.step(),
                    Quoted(wanted), array != nullptr ? " on array " + Quoted(array) : "");
      }
      *Required(attribute, "place for the attribute") = *found;
      return {};
    });
  });
}

sluice_code sluice_step_holes(const sluice_step* step, const char* array, int64_t timeout_ms,
                              uint64_t** boxes, size_t* box_count) {
  return Guard([&] {
    *Required(boxes, "place for the boxes") = nullptr;
    *Required(box_count, "place for the count") = 0;
    return Unwrap(step)
        .Holes(Required(array, "array's name"), ToTimeout(timeout_ms))
        .map([&](const std::vector<Box>& holes) {
          const std::vector<std::uint64_t> numbers = Flatten(holes);
          *boxes = static_cast<uint64_t*>(CopyOut(numbers.data(), std::span(numbers).size_bytes()));
          *box_count = holes.size();
        });
  });
}

sluice_code sluice_get(const sluice_step* step, const sluice_target* pieces, size_t piece_count,
                       int64_t timeout_ms) {
  return sluice_get_along(step, pieces, nullptr, piece_count, timeout_ms);
}

sluice_code sluice_get_along(const sluice_step* step, const sluice_target* pieces,
                             const sluice_along* along, size_t piece_count, int64_t timeout_ms) {
  return sluice_get_every(step, pieces, along, nullptr, piece_count, timeout_ms);
}

sluice_code sluice_get_every(const sluice_step* step, const sluice_target* pieces,
                             const sluice_along* along, const uint64_t* const* every,
                             size_t piece_count, int64_t timeout_ms) {
  return Guard([&] {
    return Unwrap(step).Get(ToTargets(pieces, along, every, piece_count), ToTimeout(timeout_ms));
  });
}

sluice_code sluice_start_get(const sluice_step* step, const sluice_target* pieces,
                             size_t piece_count, int64_t timeout_ms, sluice_call** call) {
  return sluice_start_get_along(step, pieces, nullptr, piece_count, timeout_ms, call);
}

sluice_code sluice_start_get_along(const sluice_step* step, const sluice_target* pieces,
                                   const sluice_along* along, size_t piece_count,
                                   int64_t timeout_ms, sluice_call** call) {
  return sluice_start_get_every(step, pieces, along, nullptr, piece_count, timeout_ms, call);
}

sluice_code sluice_start_get_every(const sluice_step* step, const sluice_target* pieces,
                                   const sluice_along* along, const uint64_t* const* every,
                                   size_t piece_count, int64_t timeout_ms, sluice_call** call) {
  return StartCall(call, [&] {
    return Unwrap(step).StartGet(ToTargets(pieces, along, every, piece_count),
                                 ToTimeout(timeout_ms));
  });
}

sluice_code sluice_get_statistics(const sluice_step* step, const sluice_region* regions,
                                  size_t region_count, int64_t timeout_ms,
                                  sluice_statistics* statistics) {
  return Guard([&]() -> Status {
    std::vector<Region> wanted;
    if (region_count > 0) Required(statistics, "place for the statistics");
    for (std::size_t at = 0; at < region_count; ++at) {
      Result<Region> region = ToRegion(step, Required(regions, "list of regions")[at]);
      if (!region) return Fail(region.error());
      wanted.push_back(*std::move(region));
    }
    return Unwrap(step).GetStatistics(wanted, ToTimeout(timeout_ms)).map([&](const auto& found) {
      for (const auto& [count, minimum, maximum, mean, integer_minimum, integer_maximum] : found) {
        *statistics++ = {count, minimum, maximum, mean, integer_minimum, integer_maximum};
      }
    });
  });
}

sluice_code sluice_release(const sluice_step* step, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(step).Release(ToTimeout(timeout_ms)); });
}

sluice_code sluice_start_release(const sluice_step* step, int64_t timeout_ms, sluice_call** call) {
  return StartCall(call, [&] { return Unwrap(step).StartRelease(ToTimeout(timeout_ms)); });
}

sluice_code sluice_unpin(const sluice_step* step, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(step).Unpin(ToTimeout(timeout_ms)); });
}

void sluice_step_free(sluice_step* step) { Destroy(step); }
