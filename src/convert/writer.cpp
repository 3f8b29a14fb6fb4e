#include "convert/writer.h"

#include <algorithm>

#include "archive/chunks.h"
#include "convert/deflate.h"
#include "convert/netcdf_file.h"
#include "dataset/roles.h"
#include "geometry/box.h"

namespace sluice::convert {
namespace {

// Several fit in a reader's cache of 16 MiB.
constexpr std::uint64_t kChunkBytes = 4 * kMiB;
// Smaller rows share a chunk of this size.
constexpr std::uint64_t kSharedBytes = 32 * kKiB;
static_assert(archive::kBatchBytes >= 4 * kChunkBytes + kKiB);

struct Column {
  const dataset::NetcdfVariable& variable;
  const ArraySpec& array;  // As the source has it, without the record axis.

  [[nodiscard]] bool HasRows() const { return !array.fixed && variable.axes.front(); }
};

// A column's chunks, along its rows and the source's axes. Only one axis is cut into parts that
// have more than one place, so a chunk that sticks out still has its values at its start.
struct Chunks {
  Chunks(const Column& column, std::uint64_t rows) : shape(column.array.shape) {
    shape.insert(shape.begin(), column.HasRows() ? rows : 1);
    chunk = shape;
    std::uint64_t bytes = column.variable.form.room_bytes();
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
  if (column.array.fixed) along_source = along_source.subspan(1);
  std::vector<std::uint64_t> along;
  for (std::size_t axis = 0; axis < along_source.size(); ++axis) {
    if (column.variable.axes[axis]) along.push_back(along_source[axis]);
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
  Status read;
  if (array.fixed) {
    read = job.part.Read({array.name, inner, array.dtype, room.data()});
  } else if (column.HasRows()) {
    read = ReadRows(job.part, job.rows.front(), array,
                    std::span(job.rows).subspan(box.start[0], box.count[0]), inner, room.data());
  } else {
    read =
        ReadRows(job.source.whole(), 0, array, {&column.variable.only_row, 1}, inner, room.data());
  }
  if (!read) return Fail(read.error());
  const std::size_t count = geometry::Elements(box.count);
  const dataset::NetcdfForm& form = column.variable.form;
  const std::size_t element = form.element_bytes();
  const ByteSpan whole = room.first(geometry::Elements(Dims(chunks.chunk)) * element);
  form.Translate(room.first(count * form.room_bytes()));
  std::ranges::fill(whole.subspan(count * element), std::byte{});
  return whole;
}

}  // namespace

Status WriteFile(const Libraries& libraries, const FileJob& job, const std::filesystem::path& path,
                 archive::Crew& crew) {
  const std::vector<ArraySpec> arrays = dataset::WithoutRecordAxis(job.part.variables());
  std::vector<Column> columns;
  columns.reserve(job.layout.variables.size());
  for (const dataset::NetcdfVariable& variable : job.layout.variables)
    columns.push_back({variable, arrays[variable.number]});
  Header header{job.layout.axis, job.layout.attributes, {}, job.deflate};
  std::vector<Chunks> chunks;
  std::vector<std::uint64_t> firsts{0};  // The numbers of each column's tasks start there.
  for (const Column& column : columns) {
    const Chunks& its = chunks.emplace_back(column, job.rows.size());
    Definition& variable = header.variables.emplace_back(
        Definition{column.variable.form.shown(), AlongFile(column, its.chunk, 2)});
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
                            Deflate(libraries, values, SizeOf(column.variable.form.shown().dtype),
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
