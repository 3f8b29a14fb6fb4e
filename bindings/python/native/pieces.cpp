#include "pieces.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <string_view>
#include <type_traits>

#include "calls.h"
#include "convert.h"

namespace sluice::python {
namespace {

py::object AsNumPy(py::handle data) {
  return Call(Import("numpy", "asarray"), py::make_tuple(data));
}

// None if there is no such attribute. It may be a property, which is Python code.
py::object AttributeOf(py::handle data, const char* name) {
  return Call(Import("builtins", "getattr"), py::make_tuple(data, name, py::none()));
}

// The usual codes of the struct module. Asking NumPy is as right, but costs microseconds a piece.
std::optional<DType> PlainDType(const Py_buffer& buffer) {
  const std::string_view format = buffer.format;
  if (format == "f") return DType::kFloat32;
  if (format == "d") return DType::kFloat64;
  if (format == "e") return DType::kFloat16;
  if (format == "?") return DType::kBool;
  if (format.ends_with("H:bfloat16:}") && buffer.itemsize == 2) return DType::kBfloat16;
  if (format == "1s" || format == "s" || format == "c") return DType::kText;
  if (format == "Zf") return DType::kComplex64;
  if (format == "Zd") return DType::kComplex128;
  const std::size_t at = std::string_view("bBhHiIlLqQ").find(format);
  if (format.size() != 1 || at == std::string_view::npos) return std::nullopt;
  static constexpr std::array kSigned{DType::kInt8, DType::kInt16, DType::kInt32, DType::kInt64};
  static constexpr std::array kUnsigned{DType::kUint8, DType::kUint16, DType::kUint32,
                                        DType::kUint64};
  return (at % 2 == 0 ? kSigned : kUnsigned).at(std::countr_zero<std::size_t>(buffer.itemsize));
}

// Whole texts, rather than single bytes of them.
bool HoldsTexts(const Py_buffer& buffer) {
  const std::string_view format = buffer.format;
  return format.ends_with('w') || (format.ends_with('s') && buffer.itemsize > 1);
}

// Subclasses count, such as that of numpy.ma.masked, and so do lists that hold one. Going by name
// saves importing numpy.ma.
bool IsMasked(py::handle data, int axes) {
  for (const PyTypeObject* type = Py_TYPE(data.ptr()); type != nullptr; type = type->tp_base) {
    if (std::string_view(type->tp_name) == "MaskedArray") return true;
  }
  const bool nests = axes > 0 && (PyList_Check(data.ptr()) || PyTuple_Check(data.ptr()));
  return nests && std::any_of(data.begin(), data.end(),
                              [&](py::handle item) { return IsMasked(item, axes - 1); });
}

// The names of its axes, if it or its items have any. A list's own axis has none.
std::vector<std::string> DimsOf(py::handle data, int axes, const std::string& array) {
  std::vector<std::string> names;
  if (PyList_Check(data.ptr()) || PyTuple_Check(data.ptr())) {
    if (axes < 2) return names;
    for (const py::handle item : data) {
      const std::vector<std::string> own = DimsOf(item, axes - 1, array);
      if (names.empty()) names = own;
      if (own.empty() || own == names) continue;
      Raise({Code::kInvalidArgument,
             fmt::format("the items of '{}' name their axes differently: transpose them alike",
                         array)});
    }
    if (!names.empty()) names.emplace(names.begin());
  } else if (PyObject_CheckBuffer(data.ptr()) == 0) {
    const py::object dims = AttributeOf(data, "dims");
    if (dims.is_none()) return names;
    for (const py::handle dim : dims) names.push_back(ToText(Str(dim), "an axis"));
  }
  return names;
}

bool RepeatsElements(const Py_buffer& buffer) {
  for (int axis = 0; buffer.len > 0 && axis < buffer.ndim; ++axis) {
    if (buffer.strides[axis] == 0 && buffer.shape[axis] > 1) return true;
  }
  return false;
}

bool HidesAny(py::handle data) {
  return IsMasked(data, 0) &&
         Call(Import("numpy.ma", "is_masked"), py::make_tuple(data)).cast<bool>();
}

// The values of something that has no buffer, with their mask. Dask's own conversion drops that.
py::object Evaluated(py::handle data) {
  const py::object compute = AttributeOf(data, "compute");
  const py::object values =
      compute.is_none() ? py::reinterpret_borrow<py::object>(data) : Call(compute);
  return Call(Import("numpy", "asanyarray"), py::make_tuple(values));
}

py::object AsArray(py::handle data, const std::string& array) {
  return Call(Import("sluice._tensors", "as_array"), py::make_tuple(data, FromText(array)));
}

// The buffer protocol has no code for bfloat16, so what holds that refuses.
py::memoryview MemoryOf(py::handle data, const std::string& array) {
  if (PyObject* view = PyMemoryView_FromObject(data.ptr())) return Own<py::memoryview>(view);
  if (PyErr_ExceptionMatches(PyExc_Exception) == 0) throw py::error_already_set();
  PyErr_Clear();
  return {AsArray(data, array)};
}

template <class P>
py::memoryview ViewOf(py::handle data, P& piece) {
  const std::string& array = piece.array;
  const bool is_buffer = PyObject_CheckBuffer(data.ptr()) != 0;
  const bool has_memory = is_buffer || !AttributeOf(data, "__dlpack__").is_none();
  if constexpr (std::is_same_v<P, Source>) {
    const py::object values =
        has_memory ? py::reinterpret_borrow<py::object>(data) : Evaluated(data);
    py::memoryview view = MemoryOf(values, array);
    if (IsMasked(data, PyMemoryView_GET_BUFFER(view.ptr())->ndim) || HidesAny(values)) {
      Raise({Code::kInvalidArgument,
             fmt::format("the mask of '{}' would be lost: put its .filled(value)", array)});
    }
    piece.dims = DimsOf(data, PyMemoryView_GET_BUFFER(view.ptr())->ndim, array);
    if (!HoldsTexts(*PyMemoryView_GET_BUFFER(view.ptr()))) return view;
    if (!piece.dims.empty()) piece.dims.emplace_back();  // The letters' axis has no name.
    return {Call(Import("sluice._element_types", "as_letters"), py::make_tuple(values))};
  } else {
    if (!has_memory) RaiseWrongType(fmt::format("the memory for '{}'", array), "an array", data);
    py::memoryview view = MemoryOf(data, array);
    if (PyMemoryView_GET_BUFFER(view.ptr())->readonly != 0) {
      Raise({Code::kInvalidArgument, fmt::format("the memory for '{}' is read-only", array)});
    }
    if (RepeatsElements(*PyMemoryView_GET_BUFFER(view.ptr()))) {
      Raise(
          {Code::kInvalidArgument,
           fmt::format("the memory for '{}' is broadcast along an axis: read into a copy", array)});
    }
    if (HidesAny(data)) {
      Raise({Code::kInvalidArgument,
             fmt::format("the memory for '{}' has a mask, which would hide what is read: read into "
                         "its .data",
                         array)});
    }
    return view;
  }
}

// Nearly every piece is a plain NumPy array, which has no mask and no names.
template <class P>
Claim ClaimOn(py::handle data, P& piece) {
  if (std::string_view(Py_TYPE(data.ptr())->tp_name) == "numpy.ndarray") {
    Claim claim(data);
    const Py_buffer& buffer = claim.buffer();
    if (!claim.empty() && !HoldsTexts(buffer) &&
        (std::is_same_v<P, Source> || (buffer.readonly == 0 && !RepeatsElements(buffer)))) {
      return claim;
    }
  }
  Claim claim(ViewOf(data, piece));
  if (claim.empty())
    RaiseWrongType(fmt::format("the data for '{}'", piece.array), "an array", data);
  return claim;
}

// An index list may take the place of one of the numbers.
template <class P>
void SetStart(py::handle start, P& piece) {
  if (!PySequence_Check(start.ptr())) {
    if (py::isinstance<IndexList>(start)) return SetStart(py::make_tuple(start), piece);
    RaiseWrongType("a start", "one int for each axis", start);
  }
  const auto numbers = Own<py::tuple>(OrSleep([&] { return PySequence_Tuple(start.ptr()); }));
  for (const py::handle along : numbers) {
    const bool is_list = !PyLong_Check(along.ptr()) && py::isinstance<IndexList>(along);
    if (is_list && piece.list) {
      Raise({Code::kInvalidArgument,
             fmt::format("the start of '{}' has two index lists; one may stand for several axes",
                         piece.array)});
    }
    if (is_list) {
      piece.list = along.cast<const IndexList&>();
      piece.axis = piece.box.start.size();
    }
    piece.box.start.push_back(is_list ? 0 : ToNatural(along, "a start"));
  }
}

template <class P>
void Append(py::handle triple, bool lasting, Borrowed<P>& borrowed) {
  const Py_ssize_t fields = PyTuple_Check(triple.ptr()) ? PyTuple_GET_SIZE(triple.ptr()) : 0;
  const bool has_every = std::is_same_v<P, Target> && fields == 4;
  if (fields != 3 && !has_every) RaiseWrongType("each piece", "a sluice.Piece", triple);
  const auto field = [&](int at) { return py::handle(PyTuple_GET_ITEM(triple.ptr(), at)); };
  P& piece = borrowed.pieces.emplace_back();
  piece.array = ToText(field(0), "an array's name");

  const py::object data = lasting && PyObject_CheckBuffer(field(1).ptr()) == 0
                              ? Call(Import("sluice._tensors", "lasting"), py::make_tuple(field(1)))
                              : py::reinterpret_borrow<py::object>(field(1));
  const Py_buffer& buffer = borrowed.claims.emplace_back(ClaimOn(data, piece)).buffer();
  const std::optional<DType> plain = PlainDType(buffer);
  piece.dtype = plain ? *plain : ToDType(AsNumPy(data).attr("dtype"), piece.array);
  piece.data = buffer.buf;
  if (PyBuffer_IsContiguous(&buffer, 'C') == 0) {
    piece.strides.assign(buffer.strides, buffer.strides + buffer.ndim);
  }

  if (has_every) piece.every = ToNaturals(field(3), "a slice's step");
  piece.box.count.assign(buffer.shape, buffer.shape + buffer.ndim);
  field(2).is_none() ? piece.box.start.resize(buffer.ndim) : SetStart(field(2), piece);
  if (piece.box.start.size() != piece.box.count.size()) {
    Raise(
        {Code::kInvalidArgument, fmt::format("the data for '{}' has {} axes, but its start has {}",
                                             piece.array, buffer.ndim, piece.box.start.size())});
  }
}

}  // namespace

Claim::Claim(py::handle data) {
  if (PyObject_GetBuffer(data.ptr(), &buffer_, PyBUF_RECORDS_RO) == 0) return;
  buffer_.obj = nullptr;
  if (PyErr_ExceptionMatches(PyExc_Exception) == 0) throw py::error_already_set();
  PyErr_Clear();
}

template <class P>
Borrowed<P> Borrow(py::handle pieces, bool lasting) {
  Borrowed<P> borrowed;
  const auto triples = Own<py::list>(OrSleep([&] { return PySequence_List(pieces.ptr()); }));
  if (triples.size() > kMaxPieces) {
    Raise({Code::kTooLarge,
           fmt::format("{} pieces in one call; the limit is {}", triples.size(), kMaxPieces)});
  }
  borrowed.pieces.reserve(triples.size());
  borrowed.claims.reserve(triples.size());
  for (const py::handle triple : triples) Append(triple, lasting, borrowed);
  return borrowed;
}

template Borrowed<Source> Borrow(py::handle pieces, bool lasting);
template Borrowed<Target> Borrow(py::handle pieces, bool lasting);

}  // namespace sluice::python
