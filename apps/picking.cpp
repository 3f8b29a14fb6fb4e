#include "picking.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>

#include "base/text.h"
#include "geometry/box.h"
#include "wire/settings_file.h"

namespace sluice::cli {
namespace {

std::vector<std::string> FieldsOf(const std::string& text, char separator) {
  std::vector<std::string> fields;
  boost::split(fields, text, [&](char each) { return each == separator; });
  for (std::string& field : fields) boost::trim(field);
  return fields;
}

template <class Number>
std::optional<Number> SpelledBy(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// NumPy's savetxt writes 14 as 1.400000000000000000e+01.
std::optional<std::int64_t> IntegerIn(std::string_view text) {
  const std::optional<double> real = SpelledBy<double>(text);
  const bool is_exact = real && *real == std::trunc(*real) && std::abs(*real) < 0x1p53;
  return is_exact ? static_cast<std::int64_t>(*real) : SpelledBy<std::int64_t>(text);
}

Result<std::int64_t> IndexIn(std::string_view text, std::int64_t length) {
  const std::optional<std::int64_t> index = IntegerIn(text);
  if (index && *index >= -length && *index < length) return *index < 0 ? *index + length : *index;
  return Fail(Code::kInvalidArgument, "{} is no index of an axis of {}", Quoted(text), length);
}

Status PickAlong(std::size_t axis, const std::string& term, Picked& picked) {
  const auto length = static_cast<std::int64_t>(picked.box.count[axis]);
  const std::vector<std::string> fields = FieldsOf(term, ':');
  if (fields.size() == 1) {
    picked.box.count[axis] = 1;
    return IndexIn(term, length).map([&](std::int64_t index) { picked.box.start[axis] = index; });
  }
  const auto field = [&](std::size_t at, std::int64_t otherwise) {
    return at < fields.size() && !fields[at].empty() ? IntegerIn(fields[at]) : otherwise;
  };
  const auto start = field(0, 0);
  const auto stop = field(1, length);
  const auto every = field(2, 1);
  if (fields.size() > 3 || !start || !stop || !every || *every < 1) {
    return Fail(Code::kInvalidArgument, "{} is not START:STOP:STEP, with a step of 1 or more",
                Quoted(term));
  }
  const auto clipped = [&](std::int64_t index) -> std::uint64_t {
    return std::clamp<std::int64_t>(index < 0 ? index + length : index, 0, length);
  };
  const std::uint64_t first = picked.box.start[axis] = clipped(*start);
  picked.every[axis] = *every;
  picked.box.count[axis] = DivideUp(std::max(clipped(*stop), first) - first, picked.every[axis]);
  return {};
}

Result<Picked> PickSlices(std::span<const std::uint64_t> shape, const std::string& slices) {
  Picked picked{geometry::Whole(shape), std::vector<std::uint64_t>(shape.size(), 1)};
  std::string bare = boost::trim_copy(slices);
  // Only one pair: to NumPy, a second makes a list of indices.
  if (bare.starts_with('[') && bare.ends_with(']')) bare = bare.substr(1, bare.size() - 2);
  if (bare.find_first_of("[]") != std::string::npos) {
    return Fail(Code::kInvalidArgument, "--select takes no list of indices: use get --points");
  }
  boost::trim_right_if(bare, boost::is_any_of(", "));
  if (bare.empty()) return picked;
  std::vector<std::string> terms = FieldsOf(bare, ',');
  if (const auto dots = std::ranges::find(terms, "..."); dots != terms.end()) {
    const auto after = terms.erase(dots);
    terms.insert(after, std::max(shape.size(), terms.size()) - terms.size(), ":");
  }
  if (terms.size() > shape.size()) {
    return Fail(Code::kInvalidArgument, "--select has {} terms for {} axes", terms.size(),
                shape.size());
  }
  for (std::size_t axis = 0; axis < terms.size(); ++axis) {
    if (Status fits = PickAlong(axis, terms[axis], picked); !fits) return Fail(fits.error());
  }
  return picked;
}

std::vector<std::string> CellsPartedBy(const std::string& line, const char* separators) {
  using Csv = boost::escaped_list_separator<char>;
  std::vector<std::string> cells;
  for (const std::string& cell : boost::tokenizer<Csv>(line, Csv("", separators, "\""))) {
    cells.push_back(boost::trim_copy(cell));
  }
  return cells;
}

// Beside semicolons, a comma is a decimal sign. With neither, spaces part the cells.
std::vector<std::string> CellsOf(const std::string& line) {
  for (const char* separator : {";", ","}) {
    if (auto cells = CellsPartedBy(line, separator); cells.size() > 1) return cells;
  }
  std::vector<std::string> words = CellsPartedBy(line, " \t");
  std::erase(words, "");
  return words;
}

// The tokenizer drops it, and would join the digits on its two sides.
bool HasQuoteInsideCell(std::string_view row) {
  constexpr std::string_view kBounds = " \t,;";
  for (auto at = row.find('"', 1); at != std::string::npos; at = row.find('"', at + 1)) {
    if (at + 1 < row.size() && kBounds.find(row[at - 1]) == std::string::npos &&
        kBounds.find(row[at + 1]) == std::string::npos)
      return true;
  }
  return false;
}

// Such as #NV, #N/D or ###, in any language.
bool MayBeErrorCell(const std::string& cell) {
  return cell.starts_with('#') && cell.size() > 2 && !IntegerIn(cell.substr(1)) &&
         std::ranges::none_of(cell, boost::is_lower() || boost::is_space());
}

// A spreadsheet's error cell begins no comment, or a point would be dropped.
std::string WithoutComment(const std::string& line) {
  const std::size_t hash = std::min(line.find('#'), line.size());
  const std::string word = line.substr(hash, line.find_first_of(" \t,;\"", hash) - hash);
  if (!MayBeErrorCell(word)) return line.substr(0, hash);
  const std::vector<std::string> cells = CellsOf(line);
  const bool is_row = cells.size() > 1 && std::ranges::all_of(cells, [](const std::string& cell) {
                        return MayBeErrorCell(cell) || IntegerIn(cell);
                      });
  const bool is_error = word == "#NV" || word.find_first_of("/!?") != std::string::npos;
  return is_row || is_error ? line : line.substr(0, hash);
}

// Where a comma is the decimal sign, a point groups thousands.
bool MayGroupThousands(const std::string& cell, std::int64_t length) {
  const auto grouped = IntegerIn(boost::replace_all_copy(cell, ".", ""));
  return cell.ends_with(".000") && grouped && *grouped != 0 && *grouped >= -length &&
         *grouped < length;
}

// For a line that has given no error, and that is not after the last point.
bool LacksIndex(const std::string& line, std::size_t columns) {
  const auto has_only = [&](const char* signs) {
    return line.find_first_not_of(signs) == std::string::npos;
  };
  if (has_only(" ")) return false;
  if (has_only("#")) return columns == 1 && line.size() > 2;  // A column that is too narrow.
  if (line.find('#') != std::string::npos) return false;
  const bool is_parted_by_tabs = line.find_first_of(" ,;") == std::string::npos;
  return has_only(" \t,;\"") ||
         (is_parted_by_tabs && (line.starts_with('\t') || line.ends_with('\t')));
}

Status AddPoint(std::span<const std::uint64_t> shape, const std::string& line, Picked& picked) {
  const std::string row = WithoutComment(line);
  const std::vector<std::string> indices = CellsOf(row);
  if (std::ranges::all_of(indices, &std::string::empty)) return {};
  if (std::ranges::any_of(indices, &std::string::empty)) {
    return Fail(Code::kInvalidArgument, "{} has a cell without an index", Quoted(row));
  }
  if (HasQuoteInsideCell(row)) {
    return Fail(Code::kInvalidArgument, "{} has a quote inside a cell", Quoted(row));
  }
  if (picked.points.empty()) picked.point_axes = std::min(indices.size(), shape.size());
  if (indices.size() != picked.point_axes) {
    return Fail(Code::kInvalidArgument, "it has {} indices, not {}", indices.size(),
                picked.point_axes);
  }
  std::int64_t& point = picked.points.emplace_back();
  for (std::size_t axis = 0; axis < indices.size(); ++axis) {
    const auto length = static_cast<std::int64_t>(shape.last(indices.size())[axis]);
    const Result<std::int64_t> index = IndexIn(indices[axis], length);
    if (!index && indices[axis].find(',') != std::string::npos) {
      return Fail(Code::kInvalidArgument, "{} is no index: write it without its comma",
                  Quoted(indices[axis]));
    }
    if (!index) return Fail(index.error());
    if (row.find(',') == std::string::npos && MayGroupThousands(indices[axis], length)) {
      return Fail(Code::kInvalidArgument,
                  "{} may be {} or a thousand times that: leave out its point",
                  Quoted(indices[axis]), *index);
    }
    point = point * length + *index;
  }
  return {};
}

Error NamingShape(const ArraySpec& array, const Error& error) {
  return {error.code, fmt::format("array {} has the shape [{}], but {}", Quoted(array.name),
                                  fmt::join(array.shape, ", "), error.message)};
}

Result<Picked> PickPoints(std::span<const std::uint64_t> shape, const std::string& slices,
                          const std::string& points) {
  Picked listed;
  std::string lines = boost::replace_all_copy(points, "\r\n", "\n");
  std::ranges::replace(lines, '\r', '\n');
  std::vector<std::string> rows;
  boost::split(rows, lines, boost::is_any_of("\n"));
  std::size_t last = 0;  // The line of the last point.
  for (std::size_t number = 1; const std::string& line : rows) {
    const std::size_t before = listed.points.size();
    if (const Status added = AddPoint(shape, boost::trim_copy(line), listed); !added) {
      return Fail(added.error().code, "in line {} of --points, {}", number, added.error().message);
    }
    if (listed.points.size() > before) last = number;
    ++number;
  }
  for (std::size_t number = 1; number <= last; ++number) {
    if (!LacksIndex(rows[number - 1], listed.point_axes)) continue;
    return Fail(Code::kInvalidArgument, "in line {} of --points, {} has a cell without an index",
                number, Quoted(rows[number - 1]));
  }
  if (listed.points.empty()) return Fail(Code::kInvalidArgument, "--points has no point");
  return PickSlices(shape.first(shape.size() - listed.point_axes), slices).map([&](Picked ahead) {
    ahead.box.start.push_back(0);
    ahead.box.count.push_back(listed.points.size());
    ahead.every.push_back(1);
    return Picked{ahead.box, ahead.every, listed.point_axes, std::move(listed.points)};
  });
}

}  // namespace

Result<std::string> ReadPointsFile(const std::string& path) {
  constexpr std::uint64_t kMostBytes = 1024 * kMiB;
  return wire::ReadText(path == "-" ? "/dev/stdin" : path, wire::Trust::kAnyone, kMostBytes)
      .map_error([](const Error& error) {
        return Error{Code::kInvalidArgument, "cannot read --points: " + error.message};
      });
}

Result<Picked> Pick(const ArraySpec& array, const std::string& slices) {
  return PickSlices(array.shape, slices).map_error(std::bind_front(NamingShape, std::cref(array)));
}

Result<Picked> Pick(const ArraySpec& array, const std::string& slices, const std::string& points) {
  return PickPoints(array.shape, slices, points)
      .map_error(std::bind_front(NamingShape, std::cref(array)));
}

}  // namespace sluice::cli
