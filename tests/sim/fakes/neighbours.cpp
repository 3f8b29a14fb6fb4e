#include "sim/fakes/neighbours.h"

#include <algorithm>

#include <boost/align/aligned_allocator.hpp>

namespace sluice::sim {

struct Neighbourhoods::Shared {
  std::vector<std::byte, boost::alignment::aligned_allocator<std::byte, kCacheLineBytes>> memory;
  std::map<io::Neighbours::Bell, io::Task> bells{};
};

class Neighbourhoods::Member final : public io::Neighbours {
 public:
  Member(Neighbourhoods& all, Strand* strand, std::shared_ptr<Shared> shared, io::Task on_ring)
      : threads_(all.threads_),
        shared_(std::move(shared)),
        bell_(all.scheduler_.rng().Next()),
        thread_(std::ranges::find(threads_, strand) - threads_.begin()) {
    if (thread_ == threads_.size()) all.threads_.push_back(strand);
    Scheduler& scheduler = all.scheduler_;
    shared_->bells[bell_] = [&scheduler, strand, task = lifetime_.Guard(std::move(on_ring))] {
      scheduler.At(scheduler.Now() + 5us, strand, task);
    };
  }
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member() override { shared_->bells.erase(bell_); }

  ByteSpan memory() override { return shared_->memory; }
  [[nodiscard]] Bell own_bell() const override { return bell_; }
  void Ring(Bell bell) override {
    if (const auto found = shared_->bells.find(bell); found != shared_->bells.end()) {
      found->second();
    }
  }
  [[nodiscard]] Thread own_thread() const override { return thread_; }
  io::Sighting Sight(Thread thread) override {
    using enum io::Sighting::State;
    if (thread == 0 || thread >= threads_.size()) return {};
    const Strand& strand = *threads_[thread];
    if (strand.dead) return {kHalted};
    return {strand.paused ? strand.paused_as : kBlocked};  // It sleeps between its tasks.
  }

 private:
  const std::vector<const Strand*>& threads_;
  std::shared_ptr<Shared> shared_;
  Bell bell_;
  Thread thread_;
  io::Lifetime lifetime_;
};

std::unique_ptr<io::Neighbours> Neighbourhoods::Meet(Site site, std::string_view name,
                                                     std::size_t bytes, io::Task on_ring) {
  std::weak_ptr<Shared>& known = by_host_and_name_[{site.host->name, std::string(name)}];
  std::shared_ptr<Shared> shared = known.lock();
  if (!shared) {
    known = shared = std::make_shared<Shared>();
    shared->memory.resize(bytes);
  }
  return std::make_unique<Member>(*this, site.strand, std::move(shared), std::move(on_ring));
}

std::vector<ByteSpan> Neighbourhoods::MemoriesNamed(std::string_view part) const {
  std::vector<ByteSpan> memories;
  for (const auto& [key, known] : by_host_and_name_) {
    const std::shared_ptr<Shared> shared = known.lock();
    if (shared && key.second.find(part) != std::string::npos) memories.emplace_back(shared->memory);
  }
  return memories;
}

}  // namespace sluice::sim
