// Opening, describing, getting and releasing steps.
#include <utility>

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

}  // namespace

sluice_step::sluice_step(OpenStep opened) : step(std::move(opened)) {
  for (const ArraySpec& spec : step.declaration().arrays) {
    index_of.emplace(spec.name, dims.size());
    std::vector<const char*>& names = dims.emplace_back();
    for (const std::string& name : spec.dims) {
      names.push_back(name.c_str());
    }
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

sluice_code sluice_start_next(const sluice_reader* reader, int64_t timeout_ms, sluice_call** call) {
  return StartCall(call, [&] { return Unwrap(reader).StartNext(ToTimeout(timeout_ms)); });
}

sluice_code sluice_reader_release(const sluice_reader* reader, uint64_t number,
                                  int64_t timeout_ms) {
  return Guard([&] { return Unwrap(reader).Release(number, ToTimeout(timeout_ms)); });
}

uint64_t sluice_step_number(const sluice_step* step) {
  return step != nullptr ? step->step.step() : 0;
}

uint32_t sluice_step_attempt(const sluice_step* step) {
  return step != nullptr ? step->step.attempt() : 0;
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
  return Guard([&]() -> Status {
    const auto found = Required(step, "step")->index_of.find(Required(name, "array's name"));
    if (found == step->index_of.end()) {
      return Fail(Code::kNoSuchArray, "step {} has no array '{}'", step->step.step(), name);
    }
    *Required(array, "place for the description") = Describe(*step, found->second);
    return {};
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
  return Guard([&] {
    return Unwrap(step).Get(ToPieces(pieces, along, piece_count), ToTimeout(timeout_ms));
  });
}

sluice_code sluice_start_get(const sluice_step* step, const sluice_target* pieces,
                             size_t piece_count, int64_t timeout_ms, sluice_call** call) {
  return sluice_start_get_along(step, pieces, nullptr, piece_count, timeout_ms, call);
}

sluice_code sluice_start_get_along(const sluice_step* step, const sluice_target* pieces,
                                   const sluice_along* along, size_t piece_count,
                                   int64_t timeout_ms, sluice_call** call) {
  return StartCall(call, [&] {
    return Unwrap(step).StartGet(ToPieces(pieces, along, piece_count), ToTimeout(timeout_ms));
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
