#include "layer/tiles.h"

#include <charconv>
#include <ranges>
#include <regex>

#include "layer/values.h"

namespace sluice::netcdf {
namespace {

// Those of an attribute, if there is one and all of them are counts.
std::vector<std::uint64_t> CountsOf(std::span<const Attribute> all, std::string_view name) {
  const Attribute* const found = FindAttribute(all, name);
  if (found == nullptr || found->numbers.empty()) return {};
  std::vector<std::uint64_t> counts(found->numbers.size() / SizeOf(found->dtype));
  const bool fit =
      Convert({found->numbers.data(), found->dtype},
              {reinterpret_cast<std::byte*>(counts.data()), DType::kUint64}, counts.size());
  return fit ? counts : std::vector<std::uint64_t>();
}

// Notes the first that is missing, so that a whole formula needs one check.
class Numbers {
 public:
  explicit Numbers(const Header& header) : header_(header) {}

  std::uint64_t operator()(const std::string& name, std::size_t place = 0) {
    const std::vector<std::uint64_t> counts = CountsOf(header_.attributes, name);
    if (place < counts.size()) return counts[place];
    std::uint64_t digits = 0;
    const char* const end = name.data() + name.size();
    if (std::from_chars(name.data(), end, digits).ptr == end) return digits;
    if (missing_.empty()) missing_ = name;
    return 1;
  }

  [[nodiscard]] Result<Tile> Checked(Tile tile) const {
    if (missing_.empty()) return tile;
    return Fail(Code::kInvalidArgument, "it lacks the number {}, a global attribute of its tiles",
                Quoted(missing_));
  }

 private:
  const Header& header_;
  std::string missing_;
};

std::optional<std::size_t> DimensionNamed(const Header& header, std::string_view name) {
  const auto found = std::ranges::find(header.dimensions, name, &Dimension::name);
  if (found == header.dimensions.end()) return std::nullopt;
  return found - header.dimensions.begin();
}

// The text before the last number of a file's name, that number, and the text after it.
std::smatch NumberIn(const std::string& name) {
  static const std::regex kNumbered(R"((.*?)(?:\.t|[._-])?(\d+)(\.nc4?|\D*))");
  std::smatch parts;
  std::regex_match(name, parts, kNumbered);
  return parts;
}

Rank Narrowed(std::uint64_t number) {
  return static_cast<Rank>(std::min<std::uint64_t>(number, kMaxRanks + 1));
}

Result<Tile> ByRule(const Header& header, const Rule& rule) {
  Numbers number(header);
  const std::uint64_t first = rule.counts_from_one ? 1 : 0;
  Tile tile{Narrowed(number(rule.tile) - first), Narrowed(number(rule.tiles)), {}, {rule.tile}};
  for (const SplitRule& split : rule.splits) {
    const std::optional<std::size_t> dimension = DimensionNamed(header, split.dimension);
    if (!dimension) {
      return Fail(Code::kInvalidArgument, "its rule splits {}, but it has no such dimension",
                  Quoted(split.dimension));
    }
    tile.splits[*dimension] = {number(split.start) - first, header.dimensions[*dimension].length,
                               number(split.length), 0, split.start};
    tile.left_out.insert(split.start);
  }
  return number.Checked(std::move(tile));
}

// Neighbours both have the line of edges between them. The later one owns it.
Split EdgesOf(Split cells) {
  if (cells.start + cells.owned == cells.length) ++cells.owned;
  ++cells.length;
  return cells;
}

Result<Tile> OfMitgcm(const Header& header) {
  if (FindAttribute(header.attributes, "exch2_myFace") != nullptr) {
    return Fail(
        Code::kInvalidArgument,
        "the tiles of MITgcm's exch2 cannot be joined. Give a pattern that leaves them out");
  }
  Numbers number(header);
  const std::uint64_t width = std::max<std::uint64_t>(number("sNx"), 1);
  const std::uint64_t height = std::max<std::uint64_t>(number("sNy"), 1);
  const std::uint64_t columns = std::max<std::uint64_t>(number("Nx") / width, 1);
  const std::uint64_t place = number("tile_number") - 1;
  Tile tile{Narrowed(place), Narrowed(columns * (number("Ny") / height))};
  for (const Split& cells : {Split{place % columns * width, width, number("Nx"), 0, "X"},
                             Split{place / columns * height, height, number("Ny"), 0, "Y"}}) {
    if (const auto own = DimensionNamed(header, cells.direction)) tile.splits[*own] = cells;
    if (const auto edges = DimensionNamed(header, cells.direction + "p1")) {
      tile.splits[*edges] = EdgesOf(cells);
    }
  }
  // Only one tile writes a file of statistics.
  if (tile.splits.empty()) return Tile{.may_have_own_folder = tile.count > 1};
  tile.left_out = {"tile_number", "bi", "bj"};
  tile.may_have_own_folder = tile.count > 1;
  return number.Checked(std::move(tile));
}

Result<Tile> OfFms(const Header& header, const fs::path& path) {
  Numbers number(header);
  const std::string name = path.filename();
  const std::smatch parts = NumberIn(name);
  Tile tile{Narrowed(number(parts.empty() ? "0" : parts.str(2))),
            Narrowed(number("NumFilesInSet"))};
  for (const Variable& axis : header.variables) {
    // The first and last index of the whole grid, and of this tile.
    const std::vector<std::uint64_t> ends = CountsOf(axis.attributes, "domain_decomposition");
    if (ends.size() != 4 || axis.dimensions.size() != 1) continue;
    std::string direction = TextOf(axis.attributes, "axis");
    if (direction.empty()) direction = TextOf(axis.attributes, "cartesian_axis");
    tile.splits[axis.dimensions[0]] = {ends[2] - ends[0], ends[3] - ends[2] + 1,
                                       ends[1] - ends[0] + 1, 0,
                                       direction.empty() ? axis.name : direction};
  }
  if (tile.splits.empty()) return Tile{};
  for (Split& edges : std::views::values(tile.splits)) {
    for (const Split& cells : std::views::values(tile.splits)) {
      if (edges.direction == cells.direction && edges.start == cells.start &&
          edges.length == cells.length + 1 && edges.owned == cells.owned + 1) {
        edges.shares_ends = true;  // The later tile may be left out, as all land.
      }
    }
  }
  tile.left_out = {"domain_decomposition", "filename", "NumFilesInSet"};
  return number.Checked(std::move(tile));
}

Result<Tile> OfXios(const Header& header) {
  Numbers number(header);
  Tile tile{Narrowed(number("DOMAIN_number")), Narrowed(number("DOMAIN_number_total"))};
  const std::vector<std::uint64_t> ids = CountsOf(header.attributes, "DOMAIN_dimensions_ids");
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const std::uint64_t first = number("DOMAIN_position_first", i);
    const std::uint64_t local = number("DOMAIN_position_last", i) - first + 1;
    const std::uint64_t halo = number("DOMAIN_halo_size_start", i);
    if (ids[i] - 1 >= header.dimensions.size() || header.dimensions[ids[i] - 1].length != local) {
      return Fail(Code::kInvalidArgument,
                  "its DOMAIN_dimensions_ids do not name dimensions of the tile's size. Describe "
                  "its tiles with --netcdf-rules");
    }
    tile.splits[ids[i] - 1] = {first - 1 + halo, local - halo - number("DOMAIN_halo_size_end", i),
                               number("DOMAIN_size_global", i), halo, std::to_string(i)};
  }
  tile.left_out = {"ibegin",    "ni",   "jbegin",    "nj",       "name",
                   "timeStamp", "uuid", "file_name", "TimeStamp"};
  for (const Attribute& attribute : header.attributes) {
    if (attribute.name.starts_with("DOMAIN_")) tile.left_out.insert(attribute.name);
  }
  return number.Checked(std::move(tile));
}

Result<Tile> Recognised(const Header& header, const Rule& rule, const fs::path& path) {
  const auto has_several = [&](std::string_view name) {
    const std::vector<std::uint64_t> counts = CountsOf(header.attributes, name);
    return !counts.empty() && counts[0] > 1;
  };
  if (!rule.splits.empty()) return ByRule(header, rule);
  if (IsOfMitgcm(header)) return OfMitgcm(header);
  if (has_several("NumFilesInSet")) return OfFms(header, path);
  if (has_several("DOMAIN_number_total")) return OfXios(header);
  return Tile{};
}

}  // namespace

Result<Tile> TileOf(const Header& header, const Rule& rule, const fs::path& path) {
  Result<Tile> tile = Recognised(header, rule, path);
  if (!tile) return tile;
  if (tile->number >= tile->count || tile->count > kMaxRanks) {
    return Fail(Code::kInvalidArgument, "it would be tile {} of {}, counting from 0", tile->number,
                tile->count);
  }
  for (const auto& [id, split] : tile->splits) {
    const Dimension& dimension = header.dimensions[id];
    if (split.start > split.length || split.owned > split.length - split.start ||
        split.skipped + split.owned > dimension.length) {
      return Fail(Code::kInvalidArgument,
                  "its {} points of {} do not fit {} from {} in a grid of {}", dimension.length,
                  Quoted(dimension.name), split.owned, split.start, split.length);
    }
  }
  tile->left_out.insert(rule.left_out.begin(), rule.left_out.end());
  return tile;
}

std::vector<Stretch> StretchesOf(const Box& box, const Variable& variable, const Tile& tile) {
  std::vector<Stretch> all{{box}};
  std::map<std::string, std::size_t> axes;  // By direction.
  for (std::size_t axis = 0; axis < box.start.size(); ++axis) {
    const auto split = tile.splits.find(variable.dimensions[axis]);
    if (split == tile.splits.end()) continue;
    axes[split->second.direction] = axis;
    if (!split->second.shares_ends) continue;
    const std::uint64_t first = box.start[axis];
    const std::uint64_t last = first + box.count[axis] - 1;
    for (const Stretch& whole : std::exchange(all, {})) {
      const auto cut = [&](std::uint64_t start, std::uint64_t count, bool is_line) {
        if (count == 0) return;
        Stretch& part = all.emplace_back(whole);
        part.box.start[axis] = start;
        part.box.count[axis] = count;
        if (is_line) part.shared_as += split->second.direction + " edge";
      };
      cut(first, 1, true);
      cut(first + 1, last - first - 1, false);
      cut(last, 1, true);
    }
  }
  for (Stretch& each : all) {
    if (each.shared_as.empty()) continue;
    for (const std::size_t axis : std::views::values(axes))
      each.shared_as += fmt::format(" {}+{}", each.box.start[axis], each.box.count[axis]);
  }
  return all;
}

bool IsOfMitgcm(const Header& header) {
  return FindAttribute(header.attributes, "MITgcm_mnc_ver") != nullptr &&
         FindAttribute(header.attributes, "tile_number") != nullptr;
}

fs::path JoinedPath(const fs::path& path) {
  const std::string name = path.filename();
  const std::smatch parts = NumberIn(name);
  return parts.empty() ? path : path.parent_path() / (parts.str(1) + parts.str(3));
}

fs::path JoinedFolder(const fs::path& folder) {
  static const std::regex kNumbered(R"((.*?)_?\d{4})");
  const std::string name = folder.filename();
  std::smatch parts;
  // A folder that the program runs in was not made for one process, though it may have a number.
  std::error_code error;
  if (!std::regex_match(name, parts, kNumbered) || fs::equivalent(folder, ".", error))
    return folder;
  // The way to a folder elsewhere stays in the name, since it may be all that tells two runs apart.
  const fs::path home = HomeOf(folder);
  fs::path joined = home;
  for (const fs::path& part : folder.parent_path().lexically_relative(home)) {
    if (part != "." && part != "..") joined /= part;
  }
  return joined / parts.str(1);
}

// The processes of one run share the folder that they run in. Numbered folders elsewhere may be
// those of an ensemble's members.
fs::path HomeOf(const fs::path& folder) {
  std::error_code error;
  const fs::path own = fs::current_path(error);
  const bool is_inside = std::ranges::mismatch(own, folder).in1 == own.end();
  return is_inside ? folder.parent_path() : own;
}

}  // namespace sluice::netcdf
