#include "layer/claims.h"

#include <sys/file.h>

#include <thread>

#include "geometry/box.h"
#include "geometry/strided.h"
#include "io/descriptor.h"
#include "layer/slab.h"
#include "sluice/client.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {

Bytes Packed(const Source& piece) {
  const auto pattern = geometry::Strided::Of(piece.box.count, piece.strides, SizeOf(piece.dtype));
  Bytes values(pattern.bytes());
  geometry::Gather(static_cast<const std::byte*>(piece.data), pattern, 0, values);
  return values;
}

Source Within(Source piece, const Box& box) {
  const auto* data = static_cast<const std::byte*>(piece.data);
  for (std::size_t axis = 0; axis < box.start.size(); ++axis) {
    data +=
        static_cast<std::int64_t>(box.start[axis] - piece.box.start[axis]) * piece.strides[axis];
  }
  piece.data = data;
  piece.box = box;
  return piece;
}

// A folder with the word in it takes that name, since a rename cannot replace such a folder. Not
// every file system has links.
Result<Bytes> WordOfFirstTile(const fs::path& path, const std::function<Result<Bytes>()>& speak) {
  if (Result<Bytes> word = ReadBytes(path / "word"); !word || !word->empty()) return word;
  Result<Bytes> own = speak();
  if (!own) return own;
  const fs::path draft = path.parent_path() / (".draft-" + DrawRunName());
  std::error_code error;
  fs::create_directory(draft, error);
  const Status written = WriteBytes(draft / "word", *own, Writing::kAppend);
  if (written) fs::rename(draft, path, error);
  if (written && !error) return own;
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  if (!written) return Fail(written.error());
  if (Result<Bytes> word = ReadBytes(path / "word"); !word || !word->empty()) return word;
  return Fail(wire::FileError("create", path, error.value()));
}

Result<Bytes> CostlyWordOfFirstTile(const fs::path& path,
                                    const std::function<Result<Bytes>()>& speak) {
  constexpr Timeout kMostWait = 30s;
  const fs::path lock_path = path.native() + ".lock";
  const io::Descriptor lock(::open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  std::error_code error;
  for (Timeout waited{}, pause = 1ms;
       waited < kMostWait && !fs::exists(path, error) &&
       ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
       waited += std::exchange(pause, std::min(2 * pause, 100ms))) {
    std::this_thread::sleep_for(pause);
  }
  return WordOfFirstTile(path, speak);
}

Status Claims::Add(std::span<const Source> copies, std::vector<Source>& pieces) {
  if (copies.empty()) return {};
  if (Status claimed = ClaimTheRest(copies); !claimed) return claimed;
  for (const Claim& claim : known_) {
    for (const Part& part : claim.parts) {
      const auto copy = std::ranges::find(copies, part.array, &Source::array);
      if (copy == copies.end()) continue;
      if (Status same = Compare(*copy, part, claim.tile); !same) return same;
      if (claim.tile == tile_) pieces.push_back(Within(*copy, part.box));
    }
  }
  return {};
}

std::vector<Source> Claims::Unclaimed(std::span<const Source> copies) const {
  std::vector<Source> rest;
  for (const Source& copy : copies) {
    std::vector<Box> taken;
    for (const Claim& claim : known_) {
      for (const Part& part : claim.parts) {
        if (part.array == copy.array && part.box.start.size() == copy.box.start.size()) {
          taken.push_back(part.box);
        }
      }
    }
    for (const Box& box : geometry::Uncovered(copy.box, taken)) rest.push_back(Within(copy, box));
  }
  return rest;
}

// It reads every claim, since one from a leg that failed may be this tile's to honour.
Status Claims::ClaimTheRest(std::span<const Source> copies) {
  for (;;) {
    const fs::path next = fmt::format("{}-{}", folder_.native(), known_.size());
    const std::vector<Source> rest = Unclaimed(copies);
    if (std::error_code error; rest.empty() && !fs::exists(next, error)) return {};
    Result<Claim> claim =
        WordOfFirstTile(next, [&] {
          Claim own{tile_};
          for (const Source& piece : rest) {
            own.parts.push_back({std::string(piece.array), piece.box, Packed(piece)});
          }
          return Encode(own);
        }).and_then([](const Bytes& word) { return Decode<Claim>(word); });
    if (!claim) return Fail(claim.error());
    known_.push_back(std::move(*claim));
  }
}

Status Claims::Compare(const Source& copy, const Part& part, Rank claimant) const {
  if (part.box.start.size() != copy.box.start.size() ||
      part.values.size() != geometry::Elements(part.box.count) * SizeOf(copy.dtype)) {
    return Fail(Code::kConflict, "tile {} has another type or other dimensions for {}", claimant,
                Quoted(part.array));
  }
  const std::optional<Box> common = geometry::Intersect(copy.box, part.box);
  if (claimant == tile_ && common != part.box) {
    return Fail(Code::kConflict,
                "its grid is divided otherwise than earlier in this launch. Give this leg a "
                "`sluice run` of its own");
  }
  const Source claimed{part.array, part.box, copy.dtype, part.values.data(),
                       StridesOf(part.box.count, copy.dtype)};
  if (!common || Packed(Within(copy, *common)) == Packed(Within(claimed, *common))) return {};
  if (claimant == tile_) {
    return Fail(Code::kConflict,
                "{} has other values than earlier in this launch. Give this leg a `sluice run` of "
                "its own",
                Quoted(part.array));
  }
  return Fail(Code::kConflict,
              "tiles {} and {}, counting from 0, have different values of {} at {}, so they cannot "
              "be joined. Give a pattern that leaves these files out",
              claimant, tile_, Quoted(part.array), geometry::Describe(*common));
}

}  // namespace sluice::netcdf
