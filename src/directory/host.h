// The parts of directories that one node keeps. It makes each when it is first asked of it.
#pragma once

#include <atomic>
#include <list>

#include "directory/part.h"
#include "io/scratch_pool.h"

namespace sluice::directory {

class Host {
 public:
  using Body = io::ScratchPool::Lease;
  struct Hooks {
    // Asks the ledger, and calls back on the host's loop.
    std::function<void(const Subject&, std::uint32_t share,
                       std::function<void(Result<ShareSources>)>)>
        locate;
    // Memory for a reply, or null.
    std::function<Body(std::uint64_t bytes)> try_take;
    // The parts now take so much of their room.
    std::function<void(std::uint64_t bytes)> on_use;
  };

  Host(io::Loop& loop, wire::Credentials credentials, Hooks hooks);
  ~Host();

  // Any thread may call the rest.
  void SetMap(ClusterMap map);
  // The memory that the parts may take together. One that would not fit is refused as too large.
  void SetRoom(std::uint64_t bytes) { room_ = bytes; }
  // Serves a wire::AskDirectory. `done` is called on the host's loop, with null for "ask again".
  void Ask(Bytes question, std::function<void(Body)> done);
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  struct Asked {
    Bytes question;
    std::function<void(Body)> done;
  };
  struct Kept;

  void Serve(Asked asked);
  void Begin(Kept& kept, const Question& question);
  io::Coroutine<Status> Make(Part& part, Question question);
  void OnMade(Kept& kept, Status made);
  void Reply(const Asked& asked, const Answer& answer) const;
  // Forgets the parts that were used longest ago, but none of that cut.
  [[nodiscard]] Status MakeRoom(const Digest& cut);
  void SweepLater();

  io::Loop& loop_;
  Hooks hooks_;
  std::unique_ptr<transfer::DataPath> path_;
  std::atomic<std::uint64_t> room_ = 0;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::list<Kept> kept_;  // The last used last.
  std::uint64_t waiting_bytes_ = 0;
  bool sweeping_ = false;
};

}  // namespace sluice::directory
