#include "client/cluster_source.h"

#include <sys/mman.h>

#include <future>

#include "io/threads.h"

namespace sluice::client {
namespace {

// The loop waits this long for each read, which is no more than it takes to notice an interrupt.
constexpr Duration kUsualRead = 100ms;

// The JSON library ends the process if memory runs out as it frees a document.
bool HasMemoryToParse() {
  constexpr std::size_t kBytes = 4 * kMiB;
  void* const room =
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return room != MAP_FAILED && munmap(room, kBytes) == 0;
}

}  // namespace

ClusterSource InBackground(ClusterSource source) {
  using File = Result<wire::ClusterFile>;
  const auto careful = [source = std::move(source)]() -> File {
    if (!HasMemoryToParse()) return Fail(Code::kSystem, "out of memory");
    return source();
  };
  return [careful, reading = std::make_shared<std::future<File>>()]() -> File {
    if (!reading->valid()) {
      const auto read = std::make_shared<std::packaged_task<File()>>(careful);
      std::future<File> result = read->get_future();
      if (!io::Thread::StartDetached([read] { (*read)(); })) return careful();
      *reading = std::move(result);
      reading->wait_for(kUsualRead);
    }
    if (reading->wait_for(0s) == std::future_status::ready) return reading->get();
    return Fail(Code::kUnavailable, "the file system of the cluster file does not answer");
  };
}

}  // namespace sluice::client
