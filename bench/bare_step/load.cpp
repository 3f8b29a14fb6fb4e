#include <fmt/ranges.h>
#include <poll.h>

#include <atomic>
#include <barrier>
#include <deque>
#include <regex>
#include <semaphore>
#include <sstream>
#include <thread>

#include "bare.h"

namespace sluice::bare {
namespace {

using Clock = std::chrono::steady_clock;

std::uint64_t PutBytes(const LoadOptions& options) {
  return options.bytes.put + options.bytes.put / options.data_fragments;
}

// One direction of a plan: put|get,SENDERS,LINKS,KIB,WINDOW,ACTIVE,equal|ready.
struct Flow {
  Flow(const std::smatch& words, const LoadOptions& options)
      : request{words[1] == "get", static_cast<std::uint32_t>(std::stoul(words[4]) * kKiB)},
        senders(std::stol(words[2])),
        links(std::stol(words[3])),
        window(std::stoul(words[5])),
        to_the_ready(words[7] == "ready"),
        requests(static_cast<std::int64_t>(
            DivideUp(request.is_get != 0 ? options.bytes.got : PutBytes(options), request.bytes))),
        places(std::stol(words[6])) {}

  Request request;
  std::int64_t senders;
  std::int64_t links;  // of each
  std::size_t window;  // Requests in flight on each link.
  bool to_the_ready;   // Requests go to whichever link has room, and not in equal shares.
  std::int64_t requests;
  std::counting_semaphore<> places;  // For senders at work.
  std::atomic<std::int64_t> pool = 0;
};

class Link {
 public:
  Link(Flow& flow, io::Descriptor socket)
      : flow_(flow),
        socket_(std::move(socket)),
        body_(flow.request.is_get != 0 ? 0 : flow.request.bytes),
        reply_(flow.request.is_get != 0 ? flow.request.bytes : kAcknowledgementBytes) {}

  void SetQuota(std::int64_t requests) { quota_ = requests; }

  // Does what it can, and says what it then waits for.
  std::optional<pollfd> Pump() {
    for (ssize_t got = 1; awaited_ > 0 && got > 0; awaited_ -= std::max<ssize_t>(got, 0)) {
      got = recv(socket_.get(), ColdMemory(reply_), std::min(awaited_, kMostRequestBytes),
                 MSG_DONTWAIT);
      Check(got != 0, "the server stays up");
    }
    while ((unsent_ > 0 || BeginRequest()) && SendSome()) {
    }
    if (awaited_ == 0) return std::nullopt;
    return pollfd{socket_.get(), static_cast<std::int16_t>(POLLIN | (unsent_ > 0 ? POLLOUT : 0))};
  }

 private:
  bool BeginRequest() {
    if (awaited_ > reply_ * (flow_.window - 1)) return false;
    if ((flow_.to_the_ready ? flow_.pool-- : quota_--) <= 0) return false;
    unsent_ = sizeof(Request) + body_;
    awaited_ += reply_;
    from_ = ColdMemory(body_);
    return true;
  }

  bool SendSome() {
    const std::size_t rest = std::min(unsent_, body_);
    const ByteSpan head = std::as_writable_bytes(std::span(&flow_.request, 1)).last(unsent_ - rest);
    std::array<iovec, 2> parts{{{head.data(), head.size()}, {from_ + body_ - rest, rest}}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t sent = sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    unsent_ -= std::max<ssize_t>(sent, 0);
    return sent > 0;
  }

  Flow& flow_;
  io::Descriptor socket_;
  std::size_t body_;
  std::size_t reply_;
  std::int64_t quota_ = 0;
  std::size_t unsent_ = 0;
  std::size_t awaited_ = 0;
  std::byte* from_ = nullptr;
};

void MoveShare(Flow& flow, std::deque<Link>& links, std::int64_t sender) {
  const std::int64_t all = flow.senders * flow.links;
  for (std::int64_t place = sender; Link & link : links) {
    link.SetQuota(flow.requests * (place + 1) / all - flow.requests * place / all);
    place += flow.senders;
  }
  for (std::vector<pollfd> waits;; waits.clear()) {
    for (Link& link : links) {
      if (const std::optional<pollfd> wait = link.Pump()) waits.push_back(*wait);
    }
    if (waits.empty()) return;
    Check(poll(waits.data(), waits.size(), 30'000) > 0, "the servers answer");
  }
}

// A barrier between the hosts.
class Meeting {
 public:
  explicit Meeting(const LoadOptions& options) : first_(options.host_index == 0) {
    if (!first_) {
      others_.push_back(Connect(options.coordinator));
      return;
    }
    const io::Descriptor listener = Listen(options.coordinator.port);
    while (others_.size() + 1 < options.hosts) {
      others_.emplace_back(accept(listener.get(), nullptr, nullptr));
    }
  }

  // The first host gets the largest figure that any gave.
  double Most(double figure) {
    if (!first_) Tell(figure);
    for (const io::Descriptor& other : others_) {
      double theirs = 0;
      Check(recv(other.get(), &theirs, sizeof theirs, MSG_WAITALL) == sizeof theirs, "hosts meet");
      figure = std::max(figure, theirs);
    }
    if (first_) Tell(figure);
    return figure;
  }

 private:
  void Tell(double figure) {
    for (const io::Descriptor& other : others_) {
      send(other.get(), &figure, sizeof figure, MSG_NOSIGNAL);
    }
  }

  bool first_;
  std::vector<io::Descriptor> others_;
};

// The slowest host's time for each step, in ms.
std::vector<std::int64_t> Time(std::deque<Flow>& flows, const LoadOptions& options,
                               Meeting& meeting) {
  std::ptrdiff_t senders = 0;
  for (const Flow& flow : flows) senders += flow.senders;
  std::barrier gate(senders + 1);
  const auto work = [&](Flow& flow, std::int64_t sender) {
    std::deque<Link> links;
    const std::size_t first = (options.host_index * flow.senders + sender) * flow.links;
    while (std::ssize(links) < flow.links) {
      links.emplace_back(flow,
                         Connect(options.nodes[(first + links.size()) % options.nodes.size()]));
    }
    gate.arrive_and_wait();
    for (std::size_t step = 0; step <= options.steps; ++step) {
      gate.arrive_and_wait();
      flow.places.acquire();
      MoveShare(flow, links, sender);
      flow.places.release();
      gate.arrive_and_wait();
    }
  };
  std::vector<std::jthread> threads;
  for (Flow& flow : flows) {
    for (std::int64_t i = 0; i < flow.senders; ++i) threads.emplace_back(work, std::ref(flow), i);
  }
  gate.arrive_and_wait();

  std::vector<std::int64_t> times;
  for (std::size_t step = 0; step <= options.steps; ++step) {
    for (Flow& flow : flows) flow.pool = flow.requests;
    std::this_thread::sleep_for(250ms);
    meeting.Most(0);
    const auto began = Clock::now();
    gate.arrive_and_wait();
    gate.arrive_and_wait();
    const std::chrono::duration<double, std::milli> took = Clock::now() - began;
    const double slowest = meeting.Most(took.count());
    if (step > 0) times.push_back(std::lround(slowest));
  }
  return times;
}

}  // namespace

Status Load(const LoadOptions& options) {
  const std::string number = "([1-9][0-9]{0,3}),";
  const std::regex form("(put|get)," + number + number + number + number + number +
                        "(equal|ready)");
  Meeting meeting(options);
  for (const std::string& plan : options.plans) {
    std::deque<Flow> flows;
    std::istringstream parts(plan);
    for (std::string part; std::getline(parts, part, '+');) {
      std::smatch words;
      if (!std::regex_match(part, words, form) || std::stoul(words[4]) * kKiB > kMostRequestBytes) {
        return Fail(Code::kInvalidArgument,
                    "{} is not put|get,SENDERS,LINKS,KIB,WINDOW,ACTIVE,equal|ready, with KIB up to "
                    "4096",
                    part);
      }
      flows.emplace_back(words, options);
    }
    const std::vector<std::int64_t> times = Time(flows, options, meeting);
    if (options.host_index > 0) continue;
    fmt::print(R"({{"plan": "{}", "slowest_host_ms": {}}})"
               "\n",
               plan, times);
    std::fflush(stdout);
  }
  return {};
}

}  // namespace sluice::bare
