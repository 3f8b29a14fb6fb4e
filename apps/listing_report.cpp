#include "listing_report.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "protocol/declaration.h"
#include "table.h"

namespace sluice::cli {
namespace {

using nlohmann::ordered_json;
using ListedStream = wire::StreamListing::Stream;

std::string ListOrDash(const std::vector<std::string>& parts) {
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

std::string LiveStepsText(const ListedStream& stream) {
  if (!stream.live) return "0";
  const auto [first, last] = *stream.live;
  if (first == last) return fmt::format("1 (step {})", first);
  return fmt::format("{} (steps {} to {})", stream.live_steps, first, last);
}

Row ListedRow(const ListedStream& stream) {
  std::vector<std::string> groups;
  groups.reserve(stream.groups.size());
  for (const ConsumerGroup& group : stream.groups) groups.push_back(Escaped(group.name));
  return {Escaped(stream.name),
          stream.closed ? "closed" : "open",
          LiveStepsText(stream),
          FormatSize(stream.written_bytes),
          std::to_string(stream.freed_steps),
          ListOrDash(groups)};
}

Row ListedRow(const ArraySpec& array) {
  std::vector<std::string> axes;
  for (std::size_t axis = 0; axis < array.shape.size(); ++axis) {
    const std::string name = axis < array.dims.size() ? Escaped(array.dims[axis]) + ": " : "";
    axes.push_back(name + std::to_string(array.shape[axis]));
  }
  std::vector<std::string> notes;
  if (array.keep_bits > 0) notes.push_back(fmt::format("keeps {} bits", array.keep_bits));
  if (array.convertible) notes.emplace_back("convertible");
  if (array.shared) notes.emplace_back("shared");
  if (array.fixed) notes.emplace_back("fixed");
  return {Escaped(array.name),
          std::string(DTypeName(array.dtype)),
          fmt::format("({})", fmt::join(axes, ", ")),
          FormatSize(core::ArrayBytes(array)),
          array.units.empty() ? "-" : Escaped(array.units),
          ListOrDash(notes)};
}

ordered_json ListedJson(const ListedStream& stream) {
  ordered_json groups = ordered_json::array();
  for (const auto& [name, ranks] : stream.groups)
    groups.push_back({{"group", name}, {"ranks", ranks}});
  return {{"name", stream.name},
          {"closed", stream.closed},
          {"live_steps", stream.live_steps},
          {"first_step", stream.live ? ordered_json(stream.live->first) : ordered_json()},
          {"last_step", stream.live ? ordered_json(stream.live->second) : ordered_json()},
          {"written_bytes", stream.written_bytes},
          {"freed_steps", stream.freed_steps},
          {"groups", groups}};
}

ordered_json ListedJson(const ArraySpec& array) {
  return {{"name", array.name},
          {"dtype", DTypeName(array.dtype)},
          {"shape", array.shape},
          {"dims", array.dims},
          {"bytes", core::ArrayBytes(array)},
          {"units", array.units},
          {"keep_bits", array.keep_bits > 0 ? ordered_json(array.keep_bits) : ordered_json()},
          {"convertible", array.convertible},
          {"shared", array.shared},
          {"fixed", array.fixed}};
}

std::string TableOfListed(Row heading, const auto& items) {
  std::vector<Row> rows{std::move(heading)};
  for (const auto& item : items) rows.push_back(ListedRow(item));
  return Table(rows);
}

ordered_json JsonOfListed(const auto& items) {
  ordered_json list = ordered_json::array();
  for (const auto& item : items) list.push_back(ListedJson(item));
  return list;
}

}  // namespace

std::string ListingText(const wire::ListStreams& wanted, const wire::StreamListing& listing) {
  if (listing.streams.empty()) return "There are no streams.\n";
  std::string streams =
      TableOfListed({"STREAM", "STATE", "HELD", "SIZE", "FREED", "GROUPS"}, listing.streams);
  if (wanted.stream.empty()) return streams;
  if (!listing.step) return streams + "\nIt has no step whose arrays are known.\n";
  return fmt::format(
      "{}\nThe arrays of step {}:\n{}", streams, *listing.step,
      TableOfListed({"ARRAY", "TYPE", "SHAPE", "SIZE", "UNITS", "NOTES"}, listing.arrays));
}

std::string ListingJson(const wire::ListStreams& wanted, const wire::StreamListing& listing) {
  ordered_json document{{"streams", JsonOfListed(listing.streams)}};
  if (!wanted.stream.empty()) {
    document["step"] = listing.step ? ordered_json(*listing.step) : ordered_json();
    document["arrays"] = JsonOfListed(listing.arrays);
  }
  return document.dump(-1, ' ', false, ordered_json::error_handler_t::replace) + "\n";
}

}  // namespace sluice::cli
