#include "convert.h"

#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <span>

#include <boost/core/type_name.hpp>
#include <boost/pfr/core.hpp>

#include "calls.h"

namespace sluice::python {
namespace {

using namespace py::literals;
using Seconds = std::chrono::duration<double>;

std::string Repr(py::handle value) {
  return Own<py::str>(OrSleep([&] { return PyObject_Repr(value.ptr()); }));
}

// From the tuples of sluice._attributes.
std::vector<Attribute> ToAttributes(py::handle encoded) {
  std::vector<Attribute> attributes;
  for (const py::handle given : encoded) {
    Attribute& attribute = attributes.emplace_back();
    attribute.name = ToText(given.attr("name"), "an attribute's name");
    attribute.is_list = given.attr("is_list").cast<bool>();
    attribute.is_text = given.attr("dtype").is_none();
    const py::object values = given.attr("values");
    if (attribute.is_text) {
      for (const py::handle text : values) attribute.texts.push_back(ToText(text, "a text"));
      continue;
    }
    attribute.dtype = ToDType(given.attr("dtype"), attribute.name);
    const auto numbers = values.cast<std::string>();
    const auto bytes = std::as_bytes(std::span(numbers));
    attribute.numbers.assign(bytes.begin(), bytes.end());
  }
  return attributes;
}

py::list FromTexts(const std::vector<std::string>& texts) {
  py::list list;
  for (const std::string& text : texts) list.append(FromText(text));
  return list;
}

py::bytes FromBytes(const std::vector<std::byte>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

py::dict FromAttributes(const std::vector<Attribute>& attributes) {
  py::dict decoded;
  if (attributes.empty()) return decoded;
  const py::object decode = Import("sluice._attributes", "decode");
  for (const Attribute& attribute : attributes) {
    decoded[FromText(attribute.name)] =
        Call(decode, attribute.is_text
                         ? py::make_tuple(attribute.is_list, py::none(), FromTexts(attribute.texts))
                         : py::make_tuple(attribute.is_list, DTypeName(attribute.dtype),
                                          FromBytes(attribute.numbers)));
  }
  return decoded;
}

ArraySpec ToArraySpec(py::handle array) {
  ArraySpec spec{.name = ToText(array.attr("name"), "an array's name")};
  spec.dtype = ToDType(array.attr("element_type"), spec.name);
  spec.shape = ToNaturals(array.attr("shape"), "a shape");
  const auto fill = array.attr("_fill").cast<std::string>();
  const auto fill_bytes = std::as_bytes(std::span(fill));
  spec.fill.assign(fill_bytes.begin(), fill_bytes.end());
  for (const py::handle dim : array.attr("dims")) spec.dims.push_back(ToText(dim, "a dimension"));
  spec.units = ToText(array.attr("units"), "units");
  spec.attributes = ToAttributes(array.attr("_attributes"));
  spec.shared = array.attr("shared").cast<bool>();
  spec.fixed = array.attr("fixed").cast<bool>();
  spec.convertible = array.attr("convertible").cast<bool>();
  if (const py::object bits = array.attr("keep_bits"); !bits.is_none()) {
    spec.keep_bits = ToUint32(bits, "keep_bits");
  }
  return spec;
}

// Turns a part of a status into the dataclass of the same name in sluice.status, field by field.
template <class T>
py::object FromStatusPart(const T& part) {
  if constexpr (std::is_integral_v<T>) {
    return py::cast(part);
  } else if constexpr (std::is_enum_v<T>) {
    return FromText(StateName(part));
  } else if constexpr (std::is_same_v<T, std::string>) {
    return FromText(part);
  } else if constexpr (requires { part.has_value(); }) {
    return part ? py::cast(*part) : py::none();
  } else if constexpr (std::is_aggregate_v<T>) {
    py::list fields;
    boost::pfr::for_each_field(part,
                               [&](const auto& field) { fields.append(FromStatusPart(field)); });
    const std::string name = boost::core::type_name<T>();
    return Call(Import("sluice.status", name.substr(name.rfind(':') + 1).c_str()),
                py::tuple(fields));
  } else {
    py::list items;
    for (const auto& item : part) items.append(FromStatusPart(item));
    return items;
  }
}

}  // namespace

void RaiseWrongType(std::string_view what, std::string_view wanted, py::handle value) {
  throw py::type_error(
      fmt::format("{} must be {}, not {}", what, wanted, Py_TYPE(value.ptr())->tp_name));
}

std::uint64_t ToNatural(py::handle value, std::string_view what, std::uint64_t most) {
  if (!PyIndex_Check(value.ptr())) RaiseWrongType(what, "an int", value);
  int overflow = 0;
  const auto number = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
  if (number >= 0 && static_cast<std::uint64_t>(number) <= most) return number;
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  Raise({Code::kInvalidArgument,
         fmt::format("{} is out of range for {}: use 0 to {}", Repr(value), what, most)});
}

std::vector<std::uint64_t> ToNaturals(py::handle values, std::string_view what) {
  if (!PySequence_Check(values.ptr())) RaiseWrongType(what, "one int for each axis", values);
  std::vector<std::uint64_t> numbers;
  numbers.reserve(kMaxAxes);
  for (const py::handle value : values) numbers.push_back(ToNatural(value, what));
  return numbers;
}

std::string ToText(py::handle value, std::string_view what) {
  if (!PyUnicode_Check(value.ptr())) RaiseWrongType(what, "a str", value);
  Py_ssize_t size = 0;
  if (const char* kept = PyUnicode_AsUTF8AndSize(value.ptr(), &size)) return {kept, kept + size};
  PyErr_Clear();
  return Own<py::bytes>(PyUnicode_AsEncodedString(value.ptr(), "utf-8", "surrogateescape"));
}

py::str FromText(std::string_view text) {
  return Own<py::str>(PyUnicode_DecodeUTF8(std::data(text), std::ssize(text), "surrogateescape"));
}

Timeout ToTimeout(py::handle seconds) {
  if (seconds.is_none()) return kForever;
  if (!PyNumber_Check(seconds.ptr())) RaiseWrongType("a timeout", "seconds or None", seconds);
  const Seconds timeout(Own<py::float_>(PyNumber_Float(seconds.ptr())).cast<double>());
  if (std::isnan(timeout.count()) || timeout.count() < 0) {
    Raise({Code::kInvalidArgument,
           fmt::format("a timeout cannot be {}: None waits for ever", Repr(seconds))});
  }
  return timeout < kForever ? std::chrono::round<Timeout>(timeout) : kForever;
}

DType ToDType(py::handle dtype, std::string_view array) {
  const std::string name = Str(dtype);  // Such as "float32", or ">f4" for the other byte order.
  for (std::uint8_t number = 0; SizeOf(DType{number}) != 0; ++number) {
    if (DTypeName(DType{number}) == name) return DType{number};
  }
  Raise({Code::kInvalidArgument, fmt::format("array '{}' has type {}: use bool, an integer type, "
                                             "text, float16, bfloat16, float32, float64, complex64 "
                                             "or complex128, in native byte order",
                                             array, name)});
}

Declaration ToDeclaration(py::handle declaration) {
  Declaration result{
      .participants = ToUint32(declaration.attr("participants"), "participants"),
      .fill_timeout = ToTimeout(declaration.attr("fill_timeout")),
      .queue_limit = ToUint32(declaration.attr("queue_limit"), "queue_limit"),
      .attributes = ToAttributes(declaration.attr("_attributes")),
      .keep_newest = declaration.attr("keep_newest").cast<bool>(),
      .open_steps = ToUint32(declaration.attr("open_steps"), "open_steps"),
      .puts_per_rank = ToUint32(declaration.attr("puts_per_rank"), "puts_per_rank"),
  };
  for (const py::handle array : declaration.attr("arrays")) {
    result.arrays.push_back(ToArraySpec(array));
  }
  for (const auto [name, ranks] : py::dict(declaration.attr("consumers"))) {
    result.consumers.push_back({ToText(name, "a group"), ToUint32(ranks, "a group's size")});
  }
  if (const py::object bytes = declaration.attr("expected_bytes"); !bytes.is_none()) {
    result.expected_bytes = ToNatural(bytes, "expected_bytes");
  }
  return result;
}

py::object FromDeclaration(const Declaration& declaration, const py::object& decode_array,
                           const py::object& make) {
  py::list arrays;
  for (const ArraySpec& spec : declaration.arrays) {
    arrays.append(
        Call(decode_array,
             py::make_tuple(FromBytes(spec.fill), FromText(spec.name), DTypeName(spec.dtype),
                            spec.shape),
             py::dict("dims"_a = FromTexts(spec.dims), "units"_a = FromText(spec.units),
                      "attrs"_a = FromAttributes(spec.attributes), "shared"_a = spec.shared,
                      "fixed"_a = spec.fixed, "convertible"_a = spec.convertible,
                      "keep_bits"_a =
                          spec.keep_bits > 0 ? std::optional(spec.keep_bits) : std::nullopt)));
  }
  py::dict consumers;
  for (const auto& [name, ranks] : declaration.consumers) consumers[FromText(name)] = ranks;
  return Call(
      make, py::make_tuple(arrays),
      py::dict("consumers"_a = consumers, "participants"_a = declaration.participants,
               "fill_timeout"_a = Seconds(declaration.fill_timeout).count(),
               "expected_bytes"_a = declaration.expected_bytes,
               "queue_limit"_a = declaration.queue_limit,
               "attrs"_a = FromAttributes(declaration.attributes),
               "keep_newest"_a = declaration.keep_newest, "open_steps"_a = declaration.open_steps,
               "puts_per_rank"_a = declaration.puts_per_rank));
}

py::list FromRanges(const std::vector<StepRange>& ranges) {
  py::list list;
  for (const auto& [first, last, stride] : ranges) {
    list.append(Call(Import("builtins", "range"), py::make_tuple(first, last + 1, stride)));
  }
  return list;
}

py::object FromStatus(const ClusterStatus& status) { return FromStatusPart(status); }

}  // namespace sluice::python
