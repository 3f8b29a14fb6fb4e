#include "client/states/cut_short_put.h"

#include "transfer/jobs/partial_put.h"

namespace sluice::client {

struct CutShortPut::Kept {
  void Abandon() {
    const auto taken = std::exchange(partial, nullptr);
    if (taken && taken->sent > 0) on_abandoned(taken->placement.put);
  }

  Generation generation{};
  Digest layout;
  LogIndex as_of = 0;
  std::shared_ptr<const transfer::PartialPut> partial;  // Null once it is taken.
  std::function<void(PutId)> on_abandoned;
};

void CutShortPut::Attach(transfer::PutJob& job, wire::Commit& commit, const Tries& tries,
                         io::Loop& loop, const io::Lifetime& session) {
  // Nodes that need its room drop it sooner. Its commit is then refused, and it is stored anew.
  static constexpr Duration kKeptFor = 30s;
  const Digest layout = commit.layout.value().digest;
  if (const std::shared_ptr<Kept> last = kept_.lock(); last && last->partial) {
    if (last->generation == job.generation && last->layout == layout) {
      job.resumes = std::exchange(last->partial, nullptr);
      commit.as_of = last->as_of;
    }
    last->Abandon();
  }
  job.on_cut_short = [this, &tries, &loop, &session,
                      blank = Kept{job.generation, layout, commit.as_of, nullptr,
                                   job.on_abandoned}](transfer::PartialPut partial) {
    if (tries.Left() > Timeout()) return false;  // Its caller has cancelled it.
    const auto kept = std::make_shared<Kept>(blank);
    kept->partial = std::make_shared<const transfer::PartialPut>(std::move(partial));
    loop.After(kKeptFor, session.Guard([kept] { kept->Abandon(); }));
    kept_ = kept;
    return true;
  };
}

}  // namespace sluice::client
