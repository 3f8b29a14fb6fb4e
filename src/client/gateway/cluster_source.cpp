#include "client/gateway/cluster_source.h"

#include <sys/mman.h>

#include <future>

#include "io/threads.h"

namespace sluice::client {
namespace {

// The loop waits this long for each read, which is no more than it takes to notice an interrupt.
constexpr Duration kUsualRead = 100ms;
// Until then the loop has nothing else to do, and a connection with a timeout of 0 gets only one
// try.
constexpr Duration kFirstRead = 500ms;

// The JSON library ends the process if memory runs out as it frees a document.
bool HasMemoryToParse() {
  constexpr std::size_t kBytes = 4 * kMiB;
  void* const room =
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return room != MAP_FAILED && munmap(room, kBytes) == 0;
}

class BackgroundSource {
 public:
  using File = Result<wire::ClusterFile>;

  explicit BackgroundSource(ClusterSource source)
      : source_([source = std::move(source)]() -> File {
          if (!HasMemoryToParse()) return Fail(Code::kSystem, "out of memory");
          return source();
        }) {}

  File Read() {
    if (!reading_.valid()) {
      const auto read = std::make_shared<std::packaged_task<File()>>(source_);
      std::future<File> result = read->get_future();
      if (!io::Thread::StartDetached([read] { (*read)(); })) return source_();
      reading_ = std::move(result);
      reading_.wait_for(std::exchange(patience_, kUsualRead));
    }
    if (reading_.wait_for(0s) != std::future_status::ready)
      return Fail(Code::kUnavailable, "{}", why_not_);
    File file = reading_.get();
    why_not_ = file ? kSilent : file.error().message;
    return file;
  }

 private:
  static constexpr const char* kSilent = "the file system of the cluster file does not answer";

  ClusterSource source_;
  std::future<File> reading_;
  Duration patience_ = kFirstRead;
  std::string why_not_ = kSilent;  // One slow read does not hide what the last one found.
};

}  // namespace

ClusterSource InBackground(ClusterSource source) {
  return std::bind_front(&BackgroundSource::Read,
                         std::make_shared<BackgroundSource>(std::move(source)));
}

}  // namespace sluice::client
