#include "archive/requests.h"

#include <map>
#include <numeric>

#include "base/codec.h"
#include "dataset/points.h"
#include "geometry/box.h"

namespace sluice::archive {
namespace {

// Well within what the smallest node takes.
constexpr std::size_t kMostBoxes = 4096;
constexpr std::size_t kMostPieces = 8 * kMostBoxes;
// A list takes about 50 bytes an entry while it is used.
constexpr std::size_t kMostEntries = std::size_t{1} << 20U;
// Where each run of a list is a box, more than these might not fit a ledger.
constexpr std::size_t kMostBoxesInArray = 4096;
constexpr std::size_t kMostBoxesInChunk = 64;

struct ListName {
  std::size_t coverage = 0;
  std::size_t band = 0;
  Box chunk;
  std::vector<std::uint64_t> shape;
};

class Requests {
 public:
  using Send = std::function<Status(const std::vector<Target>&)>;

  Requests(const Manifest& manifest, ByteSpan buffer, const Send& send)
      : manifest_(manifest), buffer_(buffer), send_(send) {}

  // For the same place of arrays with one coverage. A put is cut between boxes and not between
  // arrays, since the ledger keeps a box once for all the arrays that have it in one put.
  void Add(std::span<const Chunk> alike) {
    const Chunk& first = alike.front();
    const Coverage& coverage = manifest_.Filled(first.array);
    std::vector<Box> boxes;
    for (const Box& box : coverage.boxes) {
      if (auto part = geometry::Intersect(box, first.box)) boxes.push_back(std::move(*part));
    }
    if (coverage.of_format_1 && coverage.boxes.size() > kMostBoxesInArray &&
        boxes.size() > kMostBoxesInChunk) {
      const auto inside = geometry::Intersect(first.box, geometry::Whole(ArrayOf(first).shape));
      const Band band = Band::Of(boxes, inside.value_or(first.box));
      for (const Chunk& chunk : alike) AddBand(chunk, band, NameOf(chunk, 0));
      return;
    }
    for (const Box& box : boxes) {
      if (boxes_ == kMostBoxes || pieces_.size() + alike.size() > kMostPieces)
        std::ignore = Flush();
      ++boxes_;
      for (const Chunk& chunk : alike) pieces_.push_back(PieceOf(chunk, box));
    }
    for (std::size_t band = 0; band < coverage.bands.size(); ++band) {
      for (const Chunk& chunk : alike) AddBand(chunk, coverage.bands[band], NameOf(chunk, band));
    }
  }

  Status Flush() {
    if (status_ && !pieces_.empty()) status_ = send_(pieces_);
    pieces_.clear();
    shared_.clear();
    boxes_ = entries_ = 0;
    return status_;
  }

 private:
  [[nodiscard]] const ArraySpec& ArrayOf(const Chunk& chunk) const {
    return manifest_.declaration.arrays[chunk.array];
  }

  [[nodiscard]] Bytes NameOf(const Chunk& chunk, std::size_t band) const {
    return Encode(
        ListName{manifest_.coverage_of[chunk.array], band, chunk.box, ArrayOf(chunk).shape});
  }

  [[nodiscard]] Target PieceOf(const Chunk& chunk, Box box) const {
    const ArraySpec& array = ArrayOf(chunk);
    const std::size_t element = SizeOf(array.dtype);
    std::vector<std::int64_t> strides(array.shape.size());
    std::exclusive_scan(std::make_reverse_iterator(chunk.box.count.end()),
                        std::make_reverse_iterator(chunk.box.count.begin()), strides.rbegin(),
                        element, std::multiplies());
    std::byte* const first =
        &buffer_[chunk.offset + dataset::PlaceOf(box.start, chunk.box) * element];
    return {array.name, std::move(box), array.dtype, first, std::move(strides)};
  }

  // Arrays with the same `key` share a list, which a put then stores once.
  void AddBand(const Chunk& chunk, const Band& band, const Bytes& key) {
    const std::optional<Box> part = geometry::Intersect(band.box, chunk.box);
    if (!part) return;
    if (pieces_.size() == kMostPieces) std::ignore = Flush();
    const auto known = shared_.find(key);
    const IndexList list = known != shared_.end() ? known->second : ListOf(chunk, band, *part);
    if (!list) return;
    shared_.emplace(key, list);
    AddListed(chunk, band, *part, list);
  }

  // Its entries are the chunk's points along the band's axes. None if all are holes.
  IndexList ListOf(const Chunk& chunk, const Band& band, const Box& part) {
    const Box whole = geometry::Whole(ArrayOf(chunk).shape);
    std::vector<std::int64_t> indices;
    band.ForEachBox(part, [&](const Box& run) {
      const std::uint64_t place = dataset::PlaceOf(run.start, chunk.box, band.axis, band.axes);
      indices.resize(place + run.count[band.axis + band.axes - 1], IndexList::kSkip);
      std::iota(
          indices.begin() + static_cast<std::ptrdiff_t>(place), indices.end(),
          static_cast<std::int64_t>(dataset::PlaceOf(run.start, whole, band.axis, band.axes)));
    });
    if (indices.empty()) return {};
    if (entries_ + indices.size() > kMostEntries) std::ignore = Flush();
    entries_ += indices.size();
    Result<IndexList> list = IndexList::Of(indices, band.axes);
    if (!list && status_) status_ = Fail(list.error());
    return std::move(list).value_or(IndexList());
  }

  // The piece has one axis for all of the band's.
  void AddListed(const Chunk& chunk, const Band& band, Box part, const IndexList& list) {
    std::copy_n(&chunk.box.start[band.axis], band.axes, &part.start[band.axis]);
    const Target plain = PieceOf(chunk, part);
    Target& piece =
        pieces_.emplace_back(Target{plain.array, {}, plain.dtype, plain.data, {}, list, band.axis});
    const std::size_t last = band.axis + band.axes - 1;
    for (std::size_t axis = 0; axis < plain.strides.size(); ++axis) {
      if (axis >= band.axis && axis < last) continue;
      piece.box.start.push_back(axis == last ? 0 : part.start[axis]);
      piece.box.count.push_back(axis == last ? list.size() : part.count[axis]);
      piece.strides.push_back(plain.strides[axis]);
    }
  }

  const Manifest& manifest_;
  const ByteSpan buffer_;
  const Send& send_;
  Status status_;
  std::vector<Target> pieces_;
  std::size_t boxes_ = 0;
  std::size_t entries_ = 0;
  std::map<Bytes, IndexList> shared_;
};

}  // namespace

Status ForEachRequest(const Manifest& manifest, const Batch& batch, ByteSpan buffer,
                      const std::function<Status(const std::vector<Target>&)>& send) {
  Requests requests(manifest, buffer, send);
  for (auto first = batch.begin(); first != batch.end();) {
    const auto end = std::find_if(first, batch.end(), [&](const Chunk& chunk) {
      return chunk.box != first->box ||
             manifest.coverage_of[chunk.array] != manifest.coverage_of[first->array];
    });
    requests.Add({std::exchange(first, end), end});
  }
  return requests.Flush();
}

}  // namespace sluice::archive
