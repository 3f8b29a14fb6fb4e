#include "convert/writer.h"

#include <algorithm>

#include "archive/chunks.h"
#include "convert/deflate.h"
#include "convert/netcdf_file.h"
#include "geometry/box.h"
#include "packing/unaligned.h"

namespace sluice::convert {
namespace {

// Several fit in a reader's cache of 16 MiB.
constexpr std::uint64_t kChunkBytes = 4 * kMiB;
// Smaller rows share a chunk of this size.
constexpr std::uint64_t kSharedBytes = 32 * kKiB;
static_assert(archive::kBatchBytes >= 4 * kChunkBytes + kKiB);

// A column's chunks, along its rows and the source's axes. Only one axis is cut into parts that
// have more than one place, so a chunk that sticks out still has its values at its start.
struct Chunks {
  Chunks(const Column& column, std::uint64_t rows) : shape(column.array.shape) {
    shape.insert(shape.begin(), column.form.shown().fixed ? 1 : rows);
    chunk = shape;
    std::uint64_t bytes = column.form.element_bytes();
    for (std::size_t axis = shape.size(); axis-- > 0;) {
      const std::uint64_t length = std::max<std::uint64_t>(shape[axis], 1);
      const std::uint64_t fitting = (axis == 0 ? kSharedBytes : kChunkBytes) / bytes;
      const std::uint64_t parts = DivideUp(length, std::max<std::uint64_t>(fitting, 1));
      chunk[axis] = DivideUp(length, parts);
      bytes = parts > 1 ? kChunkBytes : bytes * length;
      count *= DivideUp(shape[axis], chunk[axis]);
    }
  }

  [[nodiscard]] Box BoxOf(std::uint64_t number) const {
    Box box{shape, chunk};
    for (std::size_t axis = shape.size(); axis-- > 0;) {
      const std::uint64_t parts = DivideUp(shape[axis], chunk[axis]);
      box.start[axis] = number % parts * chunk[axis];
      box.count[axis] = std::min(chunk[axis], shape[axis] - box.start[axis]);
      number /= parts;
    }
    return box;
  }

  std::vector<std::uint64_t> shape;
  std::vector<std::uint64_t> chunk;
  std::uint64_t count = 1;
};

// The file lacks some of the source's axes of one place, and has one more for complex numbers.
Dims AlongFile(const Column& column, std::span<const std::uint64_t> along_source,
               std::uint64_t of_pair) {
  const ArraySpec& shown = column.form.shown();
  std::vector<std::uint64_t> along;
  if (!shown.fixed) along.push_back(along_source[0]);
  for (std::size_t axis = 0; axis < column.array.dims.size(); ++axis) {
    if (std::ranges::count(shown.dims, dataset::NetcdfName(column.array.dims[axis])) > 0)
      along.push_back(along_source[axis + 1]);
  }
  if (IsComplex(column.array.dtype)) along.push_back(of_pair);
  return along;
}

// Gives the chunk as the file has it, at the start of `room`.
Result<ByteView> ReadChunk(const FileJob& job, const Column& column, const Chunks& chunks,
                           const Box& box, ByteSpan room) {
  const ArraySpec& array = column.array;
  const Box inner{Dims(box.start.begin() + 1, box.start.end()),
                  Dims(box.count.begin() + 1, box.count.end())};
  const std::span<const std::uint64_t> rows =
      column.only_row ? std::span(&*column.only_row, 1)
                      : std::span(job.rows).subspan(box.start[0], box.count[0]);
  const Status read = array.fixed ? job.part.Read({array.name, inner, array.dtype, room.data()})
                                  : job.source.Read(array, rows, inner, room.data());
  if (!read) return Fail(read.error());
  const std::size_t count = geometry::Elements(box.count);
  for (std::size_t each = 0; column.is_narrowed && each < count; ++each) {
    const auto narrow = packing::Load<std::int32_t>(&room[each * sizeof(std::int64_t)]);
    std::memcpy(&room[each * sizeof narrow], &narrow, sizeof narrow);
  }
  for (std::size_t at = 0; column.scaling && at < count * sizeof(double); at += sizeof(double)) {
    const double real =
        packing::Load<double>(&room[at]) * column.scaling->factor + column.scaling->offset;
    std::memcpy(&room[at], &real, sizeof real);
  }
  const std::size_t element = column.form.element_bytes();
  const ByteSpan whole = room.first(geometry::Elements(Dims(chunks.chunk)) * element);
  column.form.Translate(whole.first(count * element));
  std::ranges::fill(whole.subspan(count * element), std::byte{});
  return whole;
}

}  // namespace

Status WriteFile(const Libraries& libraries, const FileJob& job, const std::filesystem::path& path,
                 archive::Crew& crew) {
  const std::vector<Column>& columns = job.layout.columns;
  Header header{job.layout.axis, job.layout.attributes, {}, job.deflate};
  std::vector<Chunks> chunks;
  std::vector<std::uint64_t> firsts{0};  // The numbers of each column's tasks start there.
  for (const Column& column : columns) {
    const Chunks& its = chunks.emplace_back(column, job.rows.size());
    Definition& variable = header.variables.emplace_back(
        Definition{column.form.shown(), AlongFile(column, its.chunk, 2)});
    firsts.push_back(firsts.back() + (variable.chunk.empty() ? 0 : its.count));
    if (!variable.chunk.empty()) continue;
    variable.value.resize(sizeof(std::uint64_t));
    const Result<ByteView> read = ReadChunk(job, column, its, its.BoxOf(0), variable.value);
    if (!read) return Fail(read.error());
  }
  NetcdfFile file(libraries, path);
  std::mutex mutex;
  std::uint64_t done = 0;
  const auto write_chunk = [&](std::size_t task, ByteSpan buffer) {
    const std::size_t number = std::ranges::upper_bound(firsts, task) - firsts.begin() - 1;
    const Column& column = columns[number];
    const Box box = chunks[number].BoxOf(task - firsts[number]);
    return ReadChunk(job, column, chunks[number], box, buffer)
        .and_then([&](ByteView values) {
          return file.Write(number, AlongFile(column, {box.start.begin(), box.start.end()}, 0),
                            Deflate(libraries, values, SizeOf(column.form.shown().dtype),
                                    job.deflate, buffer.subspan(kChunkBytes)));
        })
        .map([&] {
          const std::scoped_lock lock(mutex);
          job.progress(static_cast<double>(++done) / static_cast<double>(firsts.back()));
        });
  };
  return file.Create(header)
      .and_then([&] { return crew.RunOffline(firsts.back(), write_chunk); })
      .and_then([&] { return file.Close(); });
}

}  // namespace sluice::convert
