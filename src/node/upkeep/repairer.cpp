#include "node/upkeep/repairer.h"

#include "core/membership/membership.h"

namespace sluice::node {

Repairer::Repairer(const Self& self, const core::Overview& state, io::Loop& loop,
                   store::Store& store)
    : self_(self),
      state_(state),
      loop_(loop),
      store_(store),
      path_(transfer::DataPath::Create(loop, self.cluster.credentials)) {}

void Repairer::Rebuild(const FragmentId& id, const Placement& placement,
                       std::function<void(Status)> done) {
  if (std::exchange(map_version_, state_.map_version) != state_.map_version) {
    loop_.Post([this, map = core::MapOf(state_)] { path_->SetMap(map); });
  }
  loop_.Post([this, id, placement, done = std::move(done)] {
    const std::uint32_t length = placement.Length(id.index);
    const auto recovered = [this, id, length](Result<ByteView> body) {
      End(id, Keep(id, length, std::move(body)));
    };
    rebuilding_[id] = {done, path_->Recover(id.generation, placement, id.index, recovered)};
  });
}

void Repairer::Drop(Generation generation) {
  loop_.Post([this, generation] { store_.Drop(generation); });
}

void Repairer::Cancel(Generation generation) {
  loop_.Post([this, generation] {
    for (auto next = rebuilding_.begin(); next != rebuilding_.end();) {
      const FragmentId id = (next++)->first;
      if (id.generation == generation) End(id, Fail(Code::kCancelled, "the step is freed"));
    }
  });
}

void Repairer::End(FragmentId id, Status status) {
  auto ended = rebuilding_.extract(id);
  self_.loop.Post(std::bind_front(std::move(ended.mapped().done), std::move(status)));
}

Status Repairer::Keep(const FragmentId& id, std::uint32_t length, Result<ByteView> body) {
  if (!body) return Fail(std::move(body.error()));
  if (!store_.Insert(id, length, *body)) return Fail(Code::kBackpressure, "the arena is full");
  repaired_bytes_ += length;
  return {};
}

}  // namespace sluice::node
