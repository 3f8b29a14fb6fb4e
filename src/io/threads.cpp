#include "io/threads.h"

#include <link.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <csignal>
#include <ctime>
#include <memory>
#include <system_error>

#include "io/descriptor.h"
#include "io/shortage.h"

namespace sluice::io {

namespace {

// glibc takes a thread's static thread-local data out of its stack, and a model may have much.
std::size_t StackBytes() {
  std::size_t bytes = 8 * kMiB;
  const auto add_thread_locals = [](dl_phdr_info* object, std::size_t /*size*/, void* sum) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_TLS) *static_cast<std::size_t*>(sum) += segment.p_memsz;
    }
    return 0;
  };
  dl_iterate_phdr(add_thread_locals, &bytes);
  return bytes;
}

template <class Use>
int WithOwnStackSize(Use use) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, StackBytes());
  const int error = use(&attributes);
  pthread_attr_destroy(&attributes);
  return error;
}

Result<pthread_t> Create(std::function<void()> body, int detach_state) {
  using Body = std::function<void()>;
  const auto run = [](void* owned) noexcept -> void* {
    (*std::unique_ptr<Body>(static_cast<Body*>(owned)))();
    return nullptr;
  };
  auto owned = std::make_unique<Body>(std::move(body));
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);  // The new thread inherits it.
  pthread_t id{};
  const int error = WithOwnStackSize([&](pthread_attr_t* attributes) {
    pthread_attr_setdetachstate(attributes, detach_state);
    return pthread_create(&id, attributes, run, owned.get());
  });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (error != 0) {
    return Fail(Code::kSystem, "cannot start a thread: {}; look at `ulimit -u` and `ulimit -v`",
                std::generic_category().message(error));
  }
  std::ignore = owned.release();
  return id;
}

}  // namespace

Result<Thread> Thread::Start(std::function<void()> body) {
  return Create(std::move(body), PTHREAD_CREATE_JOINABLE).map([](pthread_t id) {
    Thread thread;
    thread.id_ = id;
    return thread;
  });
}

Status Thread::StartDetached(std::function<void()> body) {
  auto forlorn = [body = std::move(body)] {
    Shortage own;
    const Shortage::Scope scope(&own);
    Survive(body);
  };
  return Create(std::move(forlorn), PTHREAD_CREATE_DETACHED).map([](pthread_t /*id*/) {});
}

void Thread::Join() {
  if (id_) pthread_join(*std::exchange(id_, std::nullopt), nullptr);
}

void UseOwnStackSize() { WithOwnStackSize(pthread_setattr_default_np); }

void MakeRoomForDescriptors(std::size_t count) {
  const auto allowed = static_cast<std::size_t>(sysconf(_SC_OPEN_MAX));
  const int last = static_cast<int>(std::min(count, allowed)) - 1;
  const Descriptor any(eventfd(0, EFD_CLOEXEC));
  const Descriptor highest(fcntl(any.get(), F_DUPFD_CLOEXEC, last));
}

int ThreadNiceness() { return getpriority(PRIO_PROCESS, 0); }

void MakeThreadNicer(int by) { setpriority(PRIO_PROCESS, 0, ThreadNiceness() + by); }

Duration ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::size_t UsableCores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

}  // namespace sluice::io
