// The C++ driver: STREAM RANK_FILE.
#include <sluice/client.h>

#include "rank.h"

namespace {

using sluice::DType;

template <class T>
T Must(sluice::Result<T> result) {
  if (!result) Quit(result.error().message.c_str());
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

DType TypeOf(const MeshArray& array) {
  return array.element_bytes == 8 ? DType::kFloat64 : DType::kFloat32;
}

sluice::Declaration Declare(const MeshRank& rank, std::int64_t step) {
  sluice::Declaration layout{.participants = static_cast<sluice::Rank>(rank.writers),
                             .consumers = {{"bench", static_cast<sluice::Rank>(rank.readers)}},
                             .fill_timeout = std::chrono::minutes(5),
                             .queue_limit = 2};
  for (std::int64_t n = 0; n < rank.array_count; ++n) {
    const MeshArray& array = rank.arrays[n];
    if (step % array.every != 0) continue;
    layout.arrays.push_back({"a" + std::to_string(n),
                             TypeOf(array),
                             {std::begin(array.shape), std::end(array.shape)},
                             sluice::FillBytes(array.has_fill * array.element_bytes)});
  }
  return layout;
}

// For each step of the period.
template <class Piece>
std::vector<std::vector<Piece>> PiecesOf(const MeshRank& rank) {
  std::vector<sluice::IndexList> lists;
  for (const MeshList& list : std::span(rank.lists, rank.list_count)) {
    lists.push_back(Must(sluice::IndexList::Of(std::span(list.indices, list.count), list.axes)));
  }
  std::vector<std::vector<Piece>> pieces(rank.period);
  for (const MeshPiece& piece : std::span(rank.pieces, rank.piece_count)) {
    const MeshArray& array = rank.arrays[piece.array];
    const std::span start = std::span(piece.start).first(piece.axes);
    const std::span count = std::span(piece.count).first(piece.axes);
    for (std::int64_t step = 0; step < rank.period; step += array.every) {
      pieces[step].push_back({.array = "a" + std::to_string(piece.array),
                              .box = {{start.begin(), start.end()}, {count.begin(), count.end()}},
                              .dtype = TypeOf(array),
                              .data = piece.data,
                              .list = piece.list < 0 ? sluice::IndexList() : lists[piece.list],
                              .axis = static_cast<std::uint32_t>(piece.axis)});
    }
  }
  return pieces;
}

void Write(const MeshRank& rank, const sluice::Writer& writer) {
  std::vector<sluice::Declaration> layouts(rank.period);
  for (std::int64_t step = 0; step < rank.period; ++step) layouts[step] = Declare(rank, step);
  const auto pieces = PiecesOf<sluice::Source>(rank);
  for (std::int64_t step = 0; step < rank.steps; ++step) {
    FillStep(step);
    Must(writer.Put(step, layouts[step % rank.period], pieces[step % rank.period]));
  }
  Must(writer.Close());
}

void Read(const MeshRank& rank, const sluice::Reader& reader) {
  const auto pieces = PiecesOf<sluice::Target>(rank);
  for (std::int64_t step = 0; step < rank.steps; ++step) {
    const sluice::OpenStep open = Must(reader.Open(step));
    Must(open.Get(pieces[step % rank.period]));
    Must(open.Release());
    VerifyStep(step);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) Quit("usage: STREAM RANK_FILE");
  const MeshRank& rank = *LoadRank(argv[2]);
  const sluice::Client client = Must(sluice::Client::Connect());
  if (rank.is_writer != 0) {
    Write(rank, Must(client.OpenWriter(argv[1], rank.rank)));
  } else {
    Read(rank, Must(client.OpenReader(argv[1], "bench", rank.rank)));
  }
}
