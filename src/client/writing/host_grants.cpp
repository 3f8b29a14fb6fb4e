#include "client/writing/host_grants.h"

#include <algorithm>
#include <atomic>

#include "client/gateway/shared_text.h"
#include "io/shortage.h"
#include "transfer/flow/board.h"

namespace sluice::client {
namespace {

// Part of the shared memory's name. Change it with anything in HostGrants::Memory.
constexpr int kGrantsVersion = 1;
constexpr std::size_t kGrantPosts = 64;
// A stream keeps to so many posts, and so to a few pages.
constexpr Step kPostsPerStream = 4;
constexpr std::size_t kMostWaitingForGrant = 1024;
// About as long as a put on a crowded host waits with a grant of its own.
constexpr Duration kGrantLife = 1s;

}  // namespace

struct HostGrants::Notice {
  Digest key;
  Duration at{};
  std::uint64_t view = 0;
  std::optional<wire::Grant> grant{};  // Without one, each is to ask for itself.
};

struct HostGrants::Post {
  std::atomic<std::uint64_t> asked_for;  // Half of a key.
  std::atomic<Instant> asked_at;
  SharedText<Notice> notice;
  std::atomic<std::uint64_t> waiting;
  std::array<std::atomic<io::Neighbours::Bell>, kMostWaitingForGrant> bells;
};

struct HostGrants::Memory {
  std::array<Post, kGrantPosts> posts;
};

HostGrants::HostGrants(io::Loop& loop, const wire::Credentials& credentials)
    : loop_(loop),
      neighbours_(
          loop.Meet(fmt::format("{}-grants-{}", transfer::BoardName(credentials), kGrantsVersion),
                    sizeof(Memory), [this] { rung_.Ring(loop_); })),
      memory_(*reinterpret_cast<Memory*>(neighbours_->memory().data())) {}

HostGrants::Claim::Claim(HostGrants& grants, const wire::Begin& begin)
    : grants_(grants),
      key_(DigestOf(Encode(std::pair(std::pair(begin.stream, begin.life),
                                     std::pair(std::pair(begin.epoch, begin.declare.step),
                                               begin.declare.declaration.value().digest))))),
      post_(grants.memory_.posts[(ChecksumOf(std::as_bytes(std::span(begin.stream))) +
                                  begin.declare.step % kPostsPerStream) %
                                 kGrantPosts]) {}

HostGrants::Claim::~Claim() {
  io::Survive([this] { Share(std::nullopt, 0); });
}

std::optional<HostGrants::Notice> HostGrants::Claim::Look() const {
  std::optional<Notice> notice = post_.notice.Read();
  const bool holds = notice && notice->key == key_ &&
                     io::Within(kGrantLife, Instant(notice->at), grants_.loop_.Now());
  return holds ? notice : std::nullopt;
}

io::Coroutine<std::optional<wire::Grant>> HostGrants::Claim::Await(std::uint64_t view) {
  io::Loop& loop = grants_.loop_;
  std::optional<Notice> notice = Look();
  Instant asked_at = post_.asked_at;
  const bool is_asked = post_.asked_for == key_.low && io::Within(kPatience, asked_at, loop.Now());
  if (!notice && !is_asked && post_.asked_at.compare_exchange_strong(asked_at, loop.Now())) {
    post_.asked_for = key_.low;
    asks_ = true;
    co_return std::nullopt;
  }
  const Instant until = std::min(asked_at, loop.Now()) + kPatience;
  while (!notice && loop.Now() < until) {
    Alarm::Sleeper sleeper;
    grants_.rung_.Add(sleeper);
    post_.bells[post_.waiting++ % kMostWaitingForGrant] = grants_.neighbours_->own_bell();
    notice = Look();  // It may have come before the bell was there.
    if (notice) break;
    const io::Lifetime asleep;
    loop.After(until - loop.Now(), asleep.Guard([wake = sleeper.woken.Setter()] { wake(true); }));
    co_await sleeper.woken;
    notice = Look();
    if (post_.asked_for != key_.low) break;
  }
  co_return notice && notice->view == view ? std::move(notice->grant) : std::nullopt;
}

void HostGrants::Claim::Share(std::optional<wire::Grant> grant, std::uint64_t view) {
  if (!std::exchange(asks_, false)) return;
  if (grant && grant->common_since == 0) grant.reset();
  post_.notice.Write({key_, grants_.loop_.Now().time_since_epoch(), view, std::move(grant)});
  const std::uint64_t waiting = std::min(post_.waiting.exchange(0), kMostWaitingForGrant);
  for (const auto& bell : std::span(post_.bells).first(waiting)) grants_.neighbours_->Ring(bell);
}

}  // namespace sluice::client
