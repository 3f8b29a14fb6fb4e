#include "writers.h"

#include "block.h"

namespace sluice::history {

Status Writers::Attach(const Client& client) {
  return process_->Do("attach", Json::object(), [&](Timeout timeout) -> Status {
    std::vector<Pending<Writer>> opening;
    opening.reserve(stream().participants);
    for (Rank rank = 0; rank < stream().participants; ++rank) {
      opening.push_back(client.StartOpenWriter(stream().name, rank, timeout));
    }
    std::vector<Writer> opened;
    for (Pending<Writer>& pending : opening) {
      Result<Writer> writer = pending.Wait();
      if (!writer) return tl::unexpected(writer.error());
      opened.push_back(*writer);
    }
    writers_ = std::move(opened);
    return {};
  });
}

Status Writers::Close() {
  return process_->Do("close", Json::object(), [&](Timeout timeout) {
    std::vector<Pending<void>> closing;
    closing.reserve(writers_.size());
    for (const Writer& writer : writers_) closing.push_back(writer.StartClose(timeout));
    Status closed;
    for (Pending<void>& pending : closing) closed = closed.and_then([&] { return pending.Wait(); });
    return closed;
  });
}

Status Writers::Put(Rank rank, Step step, const StepPlan& plan, std::string_view op) {
  std::vector<Block> blocks;
  for (const ArrayPlan& array : plan.arrays) {
    for (const Tile& tile : array.tiles) {
      if (tile.owner != rank) continue;
      blocks.emplace_back(array, tile.cells).FillWithNoise(process_->dice().Bits());
    }
  }
  const std::vector<Source> pieces = SourcesOf(blocks, stream());
  return process_->Do(op, {{"step", step}, {"cells", HashesOf(blocks)}}, [&](Timeout timeout) {
    return writers_[rank].Put(step, plan.declaration, pieces, {.timeout = timeout});
  });
}

Status Writers::PutAll(Step step, const StepPlan& plan) {
  Status put;
  for (Rank rank = 0; put && rank < stream().participants; ++rank) put = Put(rank, step, plan);
  return put;
}

}  // namespace sluice::history
