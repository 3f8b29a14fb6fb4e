#include "dataset/netcdf_form.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "dataset/records.h"
#include "dataset/region.h"
#include "dataset/roles.h"
#include "packing/marks.h"
#include "packing/unaligned.h"

namespace sluice::dataset {
namespace {

DType PlainTypeOf(DType dtype) {
  if (dtype == DType::kBool) return DType::kInt8;
  if (dtype == DType::kComplex128) return DType::kFloat64;
  return IsShortFloat(dtype) || dtype == DType::kComplex64 ? DType::kFloat32 : dtype;
}

// From the end, so that none is overwritten before it is read.
void WidenShortFloats(DType dtype, ByteSpan floats) {
  for (std::size_t each = floats.size() / sizeof(float); each-- > 0;) {
    const std::byte* const narrow = &floats[each * SizeOf(dtype)];
    const float wide = dtype == DType::kFloat16 ? static_cast<float>(packing::Load<Float16>(narrow))
                                                : packing::Load<Bfloat16>(narrow);
    std::memcpy(&floats[each * sizeof wide], &wide, sizeof wide);
  }
}

template <std::size_t kSize>
void ReplaceElements(ByteView old, ByteView mark, ByteSpan values) {
  for (std::size_t at = 0; at < values.size(); at += kSize) {
    if (std::memcmp(&values[at], old.data(), kSize) == 0)
      std::memcpy(&values[at], mark.data(), kSize);
  }
}

template <class Float>
void ReplaceNans(ByteView mark, ByteSpan values) {
  for (std::size_t at = 0; at < values.size(); at += sizeof(Float)) {
    if (std::isnan(packing::Load<Float>(&values[at])))
      std::memcpy(&values[at], mark.data(), sizeof(Float));
  }
}

bool GoesWithoutSaying(DType dtype, const Bytes& mark) {
  if (dtype == DType::kInt32 || dtype == DType::kInt64) return mark == DefaultFillOfIntegers(dtype);
  const long double number = packing::RealOf(dtype, mark);
  return std::isnan(number) || number == kDefaultFillOfFloats;
}

bool NamesNan(const ArraySpec& variable) {
  bool names_it = false;
  for (const char* name : packing::kMarkAttributes) {
    packing::ForEachNumber(FindAttribute(variable.attributes, name), [&](DType of, ByteView mark) {
      names_it = names_it || std::isnan(packing::RealOf(of, mark));
    });
  }
  return names_it;
}

}  // namespace

Bytes DefaultFillOfIntegers(DType dtype) {
  if (!IsInteger(dtype)) return {};
  const std::uint64_t half = std::uint64_t{1} << (8 * SizeOf(dtype) - 1);
  const std::uint64_t inwards = SizeOf(dtype) == sizeof half ? 1 : 0;
  Bytes fill = FillValue(DTypeName(dtype).starts_with('u') ? ~inwards : half + 1 + inwards);
  fill.resize(SizeOf(dtype));
  return fill;
}

int NetcdfTypeOf(DType dtype) {
  constexpr std::array kTypes{DType::kInt8,    DType::kText,    DType::kInt16, DType::kInt32,
                              DType::kFloat32, DType::kFloat64, DType::kUint8, DType::kUint16,
                              DType::kUint32,  DType::kInt64,   DType::kUint64};
  return static_cast<int>(std::ranges::find(kTypes, dtype) - kTypes.begin()) + 1;
}

std::string NetcdfName(std::string_view name) {
  const bool is_utf8 = TextJson(std::string(name)).is_string();
  std::string legal;
  for (const char letter : name) {
    const auto code = static_cast<unsigned char>(letter);
    const bool is_barred = code < ' ' || letter == '/' || code == 0x7f || (code > '~' && !is_utf8);
    legal += is_barred ? fmt::format("%{:02X}", code) : std::string(1, letter);
  }
  const auto first = static_cast<unsigned char>(legal.c_str()[0]);
  if (std::isalnum(first) == 0 && first != '_' && first <= '~') legal.insert(0, 1, '_');
  return legal.ends_with(' ') ? legal + '_' : legal;
}

std::vector<Attribute> NetcdfAttributes(std::vector<Attribute> attributes) {
  for (Attribute& each : attributes) {
    each.name = NetcdfName(each.name);
    if (each.is_text) continue;
    if (IsShortFloat(each.dtype)) {
      each.numbers.resize(2 * each.numbers.size());
      WidenShortFloats(each.dtype, each.numbers);
    }
    each.dtype = PlainTypeOf(each.dtype);
  }
  return attributes;
}

NetcdfForm::NetcdfForm(ArraySpec variable) : read_as_(variable.dtype), shown_(std::move(variable)) {
  shown_.name = NetcdfName(shown_.name);
  shown_.dims = Each(shown_.dims, NetcdfName);
  if (!shown_.units.empty()) SetAttribute(Attribute::Of("units", shown_.units));
  if (shown_.keep_bits > 0)
    SetAttribute(Attribute::Of("quantization_nsb", static_cast<std::int32_t>(shown_.keep_bits)));
}

NetcdfForm NetcdfForm::AsItIs(ArraySpec variable) { return NetcdfForm(std::move(variable)); }

NetcdfForm::NetcdfForm(const ArraySpec& variable, const Changes& changes) : NetcdfForm(variable) {
  mark_ = variable.fill;
  shown_.dtype = changes.narrows ? DType::kInt32 : PlainTypeOf(read_as_);
  if (IsComplex(read_as_)) {
    shown_.dims.emplace_back("complex");
    shown_.shape.push_back(2);
  }
  std::vector<Attribute>& attributes = shown_.attributes;
  if (read_as_ != DType::kText) MarkAsTheModelDoes(variable);
  Bytes fill = mark_;
  fill.resize(fill.empty() ? 0 : SizeOf(shown_.dtype));
  if (IsShortFloat(read_as_)) WidenShortFloats(read_as_, fill);
  if (!fill.empty() && !IsInteger(shown_.dtype) && !IsComplex(read_as_)) {
    const auto is_nan = [](DType dtype, const Bytes& element) {
      return !element.empty() && std::isnan(packing::RealOf(dtype, element));
    };
    if (is_nan(shown_.dtype, fill) && changes.mark_for_nan) {
      const double mark = *changes.mark_for_nan;
      fill = shown_.dtype == DType::kFloat64 ? Bytes(FillValue(mark))
                                             : Bytes(FillValue(static_cast<float>(mark)));
    }
    marks_nan_ =
        !is_nan(shown_.dtype, fill) && (is_nan(read_as_, variable.fill) || NamesNan(variable));
  }
  const bool is_named = FindAttribute(variable.attributes, "_FillValue") != nullptr;
  if (!fill.empty() && (is_named || !changes.is_axis || !GoesWithoutSaying(shown_.dtype, fill)))
    SetAttribute({.name = "_FillValue", .dtype = shown_.dtype, .numbers = fill});
  shown_.fill = std::move(fill);
  if (read_as_ == DType::kBool) SetAttribute(Attribute::Of("dtype", "bool"));
  if (changes.unpacks) {
    factor_ = static_cast<double>(FirstNumberOf(variable, "scale_factor", 1));
    offset_ = static_cast<double>(FirstNumberOf(variable, "add_offset", 0));
    std::erase_if(attributes, [](const Attribute& each) {
      return each.name == "scale_factor" || each.name == "add_offset";
    });
  }
  // The mean of packed integers is a float64, and CF wants the scaling of floats in their own type.
  for (Attribute& each : attributes) {
    const bool scales = each.name == "scale_factor" || each.name == "add_offset";
    const std::optional<std::vector<float>> narrow = each.Numbers<float>();
    if (scales && narrow && narrow->size() == 1 && read_as_ == DType::kFloat64)
      each = Attribute::Of(each.name, static_cast<double>(narrow->front()));
  }
  attributes = NetcdfAttributes(std::move(attributes));
}

void NetcdfForm::SetAttribute(Attribute attribute) {
  std::erase_if(shown_.attributes,
                [&](const Attribute& each) { return each.name == attribute.name; });
  shown_.attributes.push_back(std::move(attribute));
}

// CDO knows only one mark. So if the model names its own, the holes get that one too.
void NetcdfForm::MarkAsTheModelDoes(const ArraySpec& variable) {
  std::vector<Attribute>& attributes = shown_.attributes;
  std::erase_if(attributes, [&](const Attribute& each) {
    return each.name == "_FillValue" || (each.name == "missing_value" && IsComplex(read_as_));
  });
  if (IsComplex(read_as_)) {
    constexpr float kNan = std::numeric_limits<float>::quiet_NaN();
    replaced_ = packing::StoredMarks(variable);
    mark_ = read_as_ == DType::kComplex64 ? FillValue(std::complex<float>(kNan, kNan))
                                          : FillValue(std::complex<double>(kNan, kNan));
    return;
  }
  if (read_as_ == DType::kBool) return;
  ArraySpec unfilled = variable;
  unfilled.fill.clear();
  const std::vector<Bytes> own = packing::StoredMarks(unfilled);
  if (!own.empty() && !mark_.empty() && std::ranges::count(own, mark_) == 0)
    replaced_.push_back(mark_);
  if (!own.empty()) mark_ = own.front();
  const auto missing = std::ranges::find(attributes, "missing_value", &Attribute::name);
  if (missing == attributes.end() || missing->is_text || packing::TypeAsRead(variable) != read_as_)
    return;
  Bytes marks;
  packing::ForEachNumber(&*missing, [&](DType dtype, ByteView mark) {
    std::ranges::copy(packing::StoredMark(variable, dtype, mark), std::back_inserter(marks));
  });
  missing->dtype = read_as_;
  missing->numbers = std::move(marks);
  if (missing->numbers.empty()) attributes.erase(missing);
}

std::size_t NetcdfForm::element_bytes() const {
  return SizeOf(IsComplex(read_as_) ? read_as_ : shown_.dtype);
}

std::size_t NetcdfForm::room_bytes() const { return std::max(SizeOf(read_as_), element_bytes()); }

void NetcdfForm::Translate(ByteSpan values) const {
  constexpr std::array kBySize{ReplaceElements<1>, ReplaceElements<2>, ReplaceElements<4>,
                               ReplaceElements<8>, ReplaceElements<16>};
  const std::size_t size = SizeOf(read_as_);
  const std::size_t count = values.size() / room_bytes();
  for (const Bytes& old : replaced_)
    kBySize.at(std::countr_zero(size))(old, mark_, values.first(count * size));
  if (IsShortFloat(read_as_)) WidenShortFloats(read_as_, values);
  if (element_bytes() < size) NarrowIntegers(size, element_bytes(), values);
  for (std::size_t each = 0; (factor_ != 1 || offset_ != 0) && each < count; ++each) {
    const double real = packing::Load<double>(&values[each * size]) * factor_ + offset_;
    std::memcpy(&values[each * size], &real, sizeof real);
  }
  if (marks_nan_ && shown_.dtype == DType::kFloat32) ReplaceNans<float>(shown_.fill, values);
  if (marks_nan_ && shown_.dtype == DType::kFloat64) ReplaceNans<double>(shown_.fill, values);
}

}  // namespace sluice::dataset
