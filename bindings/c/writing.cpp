// Declarations and puts.
#include <atomic>
#include <utility>

#include "base/text.h"
#include "boundary.h"

using namespace sluice;
using namespace sluice::c;

namespace {

const Writer& Unwrap(const sluice_writer* writer) { return Required(writer, "writer")->writer; }

template <class Change>
sluice_code Edit(sluice_declaration* declaration, const Change& change) {
  return Guard([&] {
    Required(declaration, "declaration")->edition = sluice_declaration::NewEdition();
    change(declaration->declaration);
    return Status{};
  });
}

PutOptions ToOptions(const sluice_declaration* declaration, int flags, std::int64_t timeout_ms) {
  if (flags != SLUICE_SEAL && flags != SLUICE_MORE) {
    throw std::invalid_argument(
        fmt::format("a put's flags are {}, not SLUICE_SEAL or SLUICE_MORE", flags));
  }
  return {.seal = flags == SLUICE_SEAL,
          .timeout = ToTimeout(timeout_ms),
          .edition = declaration != nullptr ? declaration->edition : 0};
}

ArraySpec& ArrayNamed(sluice_declaration& declaration, const char* name) {
  const auto found = declaration.index_of.find(Required(name, "array's name"));
  if (found == declaration.index_of.end()) {
    throw std::invalid_argument(fmt::format("the declaration has no array {} yet", Quoted(name)));
  }
  return declaration.declaration.arrays[found->second];
}

Attribute ToAttribute(const sluice_attribute& given) {
  Attribute attribute{Required(given.name, "attribute's name"), given.is_text, given.is_list};
  if (given.count > kMaxAttributeBytes) {
    throw std::invalid_argument(fmt::format("attribute {} has {} values; the limit is {}",
                                            Quoted(given.name), given.count, kMaxAttributeBytes));
  }
  if (given.count > 0) Required(given.values, "pointer to an attribute's values");
  if (given.is_text) {
    for (const char* text : std::span(static_cast<const char* const*>(given.values), given.count)) {
      attribute.texts.emplace_back(Required(text, "attribute's text"));
    }
    return attribute;
  }
  attribute.dtype = ToDType(given.dtype, attribute.name);
  const ByteView bytes(static_cast<const std::byte*>(given.values),
                       given.count * SizeOf(attribute.dtype));
  attribute.numbers.assign(bytes.begin(), bytes.end());
  return attribute;
}

}  // namespace

std::uint64_t sluice_declaration::NewEdition() {
  static std::atomic<std::uint64_t> last = 0;
  return ++last;
}

sluice_code sluice_declaration_new(uint32_t participants, sluice_declaration** declaration) {
  return Create(declaration,
                [&] { return Result<Declaration>(Declaration{.participants = participants}); });
}

void sluice_declaration_free(sluice_declaration* declaration) { Destroy(declaration); }

sluice_code sluice_declaration_set_array(sluice_declaration* declaration,
                                         const sluice_array* array) {
  return Edit(declaration, [&](Declaration& edited) {
    ArraySpec spec = ToSpec(*Required(array, "array"));
    const std::size_t index =
        declaration->index_of.try_emplace(spec.name, edited.arrays.size()).first->second;
    if (index == edited.arrays.size()) {
      edited.arrays.push_back(std::move(spec));
    } else {
      spec.attributes = std::move(edited.arrays[index].attributes);
      spec.shared = edited.arrays[index].shared;
      spec.fixed = edited.arrays[index].fixed;
      edited.arrays[index] = std::move(spec);
    }
  });
}

sluice_code sluice_declaration_add_consumers(sluice_declaration* declaration, const char* group,
                                             uint32_t ranks) {
  return Edit(declaration, [&](Declaration& edited) {
    edited.consumers.push_back({Required(group, "group"), ranks});
  });
}

sluice_code sluice_declaration_set_fill_timeout(sluice_declaration* declaration,
                                                int64_t timeout_ms) {
  return Edit(declaration,
              [&](Declaration& edited) { edited.fill_timeout = ToTimeout(timeout_ms); });
}

sluice_code sluice_declaration_set_expected_bytes(sluice_declaration* declaration, uint64_t bytes) {
  return Edit(declaration, [&](Declaration& edited) { edited.expected_bytes = bytes; });
}

sluice_code sluice_declaration_set_queue_limit(sluice_declaration* declaration, uint32_t steps) {
  return Edit(declaration, [&](Declaration& edited) { edited.queue_limit = steps; });
}

sluice_code sluice_declaration_set_open_steps(sluice_declaration* declaration, uint32_t steps) {
  return Edit(declaration, [&](Declaration& edited) { edited.open_steps = steps; });
}

sluice_code sluice_declaration_set_puts_per_rank(sluice_declaration* declaration, uint32_t puts) {
  return Edit(declaration, [&](Declaration& edited) { edited.puts_per_rank = puts; });
}

sluice_code sluice_declaration_set_keep_newest(sluice_declaration* declaration, bool keep) {
  return Edit(declaration, [&](Declaration& edited) { edited.keep_newest = keep; });
}

sluice_code sluice_declaration_set_shared(sluice_declaration* declaration, const char* array,
                                          bool shared) {
  return Edit(declaration, [&](Declaration&) { ArrayNamed(*declaration, array).shared = shared; });
}

sluice_code sluice_declaration_set_fixed(sluice_declaration* declaration, const char* array,
                                         bool fixed) {
  return Edit(declaration, [&](Declaration&) { ArrayNamed(*declaration, array).fixed = fixed; });
}

sluice_code sluice_declaration_set_convertible(sluice_declaration* declaration, const char* array,
                                               bool convertible) {
  return Edit(declaration,
              [&](Declaration&) { ArrayNamed(*declaration, array).convertible = convertible; });
}

sluice_code sluice_declaration_set_keep_bits(sluice_declaration* declaration, const char* array,
                                             uint32_t bits) {
  return Edit(declaration, [&](Declaration&) { ArrayNamed(*declaration, array).keep_bits = bits; });
}

sluice_code sluice_declaration_set_attribute(sluice_declaration* declaration, const char* array,
                                             const sluice_attribute* attribute) {
  return Edit(declaration, [&](Declaration& edited) {
    Attribute value = ToAttribute(*Required(attribute, "attribute"));
    std::vector<Attribute>& attributes =
        array != nullptr ? ArrayNamed(*declaration, array).attributes : edited.attributes;
    const auto same = std::ranges::find(attributes, value.name, &Attribute::name);
    (same != attributes.end() ? *same : attributes.emplace_back()) = std::move(value);
  });
}

sluice_code sluice_declaration_set_text(sluice_declaration* declaration, const char* array,
                                        const char* name, const char* text) {
  const sluice_attribute attribute{
      .name = name, .is_text = true, .count = 1, .values = static_cast<const void*>(&text)};
  return sluice_declaration_set_attribute(declaration, array, &attribute);
}

sluice_code sluice_put(const sluice_writer* writer, uint64_t step,
                       const sluice_declaration* declaration, const sluice_source* pieces,
                       size_t piece_count, int flags, int64_t timeout_ms) {
  return sluice_put_along(writer, step, declaration, pieces, nullptr, piece_count, flags,
                          timeout_ms);
}

sluice_code sluice_put_along(const sluice_writer* writer, uint64_t step,
                             const sluice_declaration* declaration, const sluice_source* pieces,
                             const sluice_along* along, size_t piece_count, int flags,
                             int64_t timeout_ms) {
  return Guard([&] {
    const std::vector<Source> sources = ToPieces(pieces, along, piece_count);
    const PutOptions options = ToOptions(declaration, flags, timeout_ms);
    return declaration != nullptr
               ? Unwrap(writer).Put(step, declaration->declaration, sources, options)
               : Unwrap(writer).Put(step, sources, options);
  });
}

sluice_code sluice_start_put(const sluice_writer* writer, uint64_t step,
                             const sluice_declaration* declaration, const sluice_source* pieces,
                             size_t piece_count, int flags, int64_t timeout_ms,
                             sluice_call** call) {
  return sluice_start_put_along(writer, step, declaration, pieces, nullptr, piece_count, flags,
                                timeout_ms, call);
}

sluice_code sluice_start_put_along(const sluice_writer* writer, uint64_t step,
                                   const sluice_declaration* declaration,
                                   const sluice_source* pieces, const sluice_along* along,
                                   size_t piece_count, int flags, int64_t timeout_ms,
                                   sluice_call** call) {
  return sluice_start_put_buffered(writer, step, declaration, pieces, along, piece_count, flags,
                                   timeout_ms, 0, call);
}

sluice_code sluice_start_put_buffered(const sluice_writer* writer, uint64_t step,
                                      const sluice_declaration* declaration,
                                      const sluice_source* pieces, const sluice_along* along,
                                      size_t piece_count, int flags, int64_t timeout_ms,
                                      uint64_t buffer_bytes, sluice_call** call) {
  return StartCall(call, [&] {
    const std::vector<Source> sources = ToPieces(pieces, along, piece_count);
    PutOptions options = ToOptions(declaration, flags, timeout_ms);
    options.buffer = buffer_bytes;
    return declaration != nullptr
               ? Unwrap(writer).StartPut(step, declaration->declaration, sources, options)
               : Unwrap(writer).StartPut(step, sources, options);
  });
}

sluice_code sluice_writer_close(const sluice_writer* writer, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(writer).Close(ToTimeout(timeout_ms)); });
}

sluice_code sluice_writer_detach(const sluice_writer* writer, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(writer).Detach(ToTimeout(timeout_ms)); });
}

void sluice_writer_free(sluice_writer* writer) { Destroy(writer); }
