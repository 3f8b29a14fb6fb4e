// The same job through Sluice, with each chunk as a variable of its own, added by a call of its
// own.
#include <sluice/client.h>

#include <vector>

#include "handoff.h"

namespace peers {
namespace {

constexpr const char* kStream = "handoff";
constexpr const char* kGroup = "analysis";

template <class T>
T Must(sluice::Result<T> result) {
  if (!result) Die(result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// Each variable has a row for each producer.
sluice::Declaration DeclarationOf(const Shape& shape) {
  sluice::Declaration declaration{
      .participants = static_cast<sluice::Rank>(shape.producers),
      .consumers = {{kGroup, static_cast<sluice::Rank>(shape.consumers)}},
      .queue_limit = kQueueLimit};
  for (std::size_t at = 0; at < shape.slice; at += shape.chunk) {
    declaration.arrays.push_back({.name = std::to_string(at),
                                  .dtype = sluice::DType::kUint64,
                                  .shape = {declaration.participants, shape.chunk}});
  }
  return declaration;
}

// The rows of `producers` from `first` on, whose slices follow each other in `data`.
template <class Piece>
std::vector<Piece> PiecesOf(const Shape& shape, const sluice::Declaration& declaration,
                            std::uint64_t first, Words data) {
  const sluice::Box box{{first, 0}, {data.size() / shape.slice, shape.chunk}};
  const std::vector<std::int64_t> strides{static_cast<std::int64_t>(8 * shape.slice), 8};
  std::vector<Piece> pieces;
  for (const sluice::ArraySpec& array : declaration.arrays)
    pieces.push_back({array.name, box, array.dtype, &data[pieces.size() * shape.chunk], strides});
  return pieces;
}

void Produce(const Job& job, const sluice::Client& client, int producer) {
  const sluice::Declaration declaration = DeclarationOf(job.shape());
  const sluice::Writer writer = Must(client.OpenWriter(kStream, producer, {.run = "model"}));
  std::vector<sluice::Source> pieces;
  job.Produce(producer, [&](int step, Words data) {
    if (pieces.empty()) pieces = PiecesOf<sluice::Source>(job.shape(), declaration, producer, data);
    const sluice::Draft draft = writer.Begin(step, declaration);
    for (const sluice::Source& piece : pieces) Must(draft.Add({&piece, 1}));
    Must(draft.Seal());
  });
  Must(writer.Close());
}

void Consume(const Job& job, const sluice::Client& client, int consumer) {
  const Shape& shape = job.shape();
  const sluice::Reader reader = Must(client.OpenReader(kStream, kGroup, consumer));
  const int first = consumer * (shape.producers / shape.consumers);
  std::vector<sluice::Target> pieces;
  job.Consume(consumer, [&](int step, Words data) {
    const sluice::OpenStep open = Must(reader.Open(step));
    if (pieces.empty()) pieces = PiecesOf<sluice::Target>(shape, open.declaration(), first, data);
    Must(open.Get(pieces));
    Must(open.Release());
  });
}

}  // namespace
}  // namespace peers

int main(int argc, char** argv) {
  const peers::Job job(peers::Shape::Parse({argv + 1, argv + argc}), true);
  const auto connect = [] { return peers::Must(sluice::Client::Connect()); };
  job.ForkRanks([&](int producer) { peers::Produce(job, connect(), producer); },
                [&](int consumer) { peers::Consume(job, connect(), consumer); });
  job.Report();
}
