// The work that a step cannot avoid, on loopback, with no ledger, index, flow control or failover.
//
//   g++ -std=c++20 -O3 -march=native -pthread bare_cycle.cpp -o bare_cycle
//   NODES=9 RANKS=32 STRIPES=16 READERS=8 ./bare_cycle                           the shape of bulk
//   NODES=64 RANKS=4096 STRIPES=1 DATA=7 KIB=72 HALO=1 READERS=512 ./bare_cycle  of Tidewater
//   NODES=10 RANKS=12 STRIPES=64 WORK=3 ./bare_cycle                             puts alone
//
// Ranks make values, checksums and parity, and send them. Readers fetch the step before, check it,
// stream it out and verify every value. WORK is what a node does with a fragment: 0 discards it,
// 1 copies it out of the socket, 2 also checks it, 3 also streams it to the arena, and 4 receives
// it in the arena and checks it there. CONTROL=1 adds two empty round trips to a put, and three to
// a get. LOWAT=1 wakes a node only for a whole fragment, and COPY=1 lends no pages of the ranks.
// WORK=5 checks and streams block by block.
#define XXH_INLINE_ALL
#include <arpa/inet.h>
#include <fcntl.h>
#include <immintrin.h>
#include <linux/futex.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <cstring>
#include <deque>
#include <thread>
#include <vector>

#define MUST(x) do { if (!(x)) { fprintf(stderr, "%d: %s: %m\n", __LINE__, #x); _exit(1); } } while (0)
using Word = uint64_t;
size_t Setting(const char* name, size_t usual) { return getenv(name) ? atol(getenv(name)) : usual; }
const size_t kNodes = Setting("NODES", 10), kThreads = Setting("THREADS", 2), kRanks = Setting("RANKS", 12),
             kReaders = Setting("READERS", 0), kStripes = Setting("STRIPES", 64), kData = Setting("DATA", 8),
             kBytes = Setting("KIB", 256) << 10, kSteps = Setting("STEPS", 8), kWork = Setting("WORK", 3),
             kHalo = Setting("HALO", 0), kControl = Setting("CONTROL", 0), kLowat = Setting("LOWAT", 0),
             kCopy = Setting("COPY", 0), kWidth = kData + Setting("PARITY", 1), kSums = kBytes / 512,
             kBody = kBytes + kSums, kSlot = kBytes + 4096, kWarm = 2, kWindow = 32;

struct Head { Word kind, offset; };
enum : Word { kPut, kGet, kPing };
struct Place { size_t node, offset; };
struct Counter {
  std::atomic<uint32_t> arrived, rounds;
  void Arrive(size_t of) { if (++arrived % of == 0) ++rounds, syscall(SYS_futex, &rounds, FUTEX_WAKE, INT_MAX); }
  void Await(size_t least) { for (uint32_t seen; (seen = rounds) < least;) syscall(SYS_futex, &rounds, FUTEX_WAIT, seen, 0); }
};

double Clock(clockid_t id = CLOCK_MONOTONIC) { timespec t; clock_gettime(id, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
double Cpu(const std::vector<pid_t>& pids) {
  double sum = 0;
  for (clockid_t id; pid_t pid : pids) clock_getcpuclockid(pid, &id), sum += Clock(id);
  return sum;
}
char* Memory(size_t bytes) {
  const size_t huge = 2 << 20;
  char* p = (char*)mmap(nullptr, bytes + huge, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  p += -(uintptr_t)p % huge;
  madvise(p, bytes, bytes < huge ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
  return (char*)memset(p, 1, bytes);
}
pid_t Spawn(auto body) {
  const pid_t pid = fork();
  if (pid == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), body(), pause();
  return pid;
}
void Option(int s, int level, int name, int value) { setsockopt(s, level, name, &value, sizeof value); }
int Socket() {
  const int s = socket(AF_INET, SOCK_STREAM, 0);
  Option(s, IPPROTO_TCP, TCP_NODELAY, 1);
  setsockopt(s, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  Option(s, SOL_SOCKET, SO_RCVLOWAT, 1 << 20), Option(s, SOL_SOCKET, SO_RCVLOWAT, 1), Option(s, IPPROTO_TCP, TCP_WINDOW_CLAMP, 0);
  return s;
}
void Send(int s, const void* p, size_t n, int flags = 0) { MUST(send(s, p, n, flags) == ssize_t(n)); }
void Receive(int s, void* p, size_t n) { MUST(recv(s, p, n, MSG_WAITALL) == ssize_t(n)); }
void Lend(int s, char* p, size_t n, int flags) {
  thread_local int ends[2];
  if (ends[1] == 0) { MUST(!pipe(ends)); fcntl(ends[1], F_SETPIPE_SZ, 512 << 10); }
  const iovec part{p, n};
  MUST(vmsplice(ends[1], &part, 1, 0) == ssize_t(n) && splice(ends[0], 0, s, 0, n, flags) == ssize_t(n));
}
void Stream(char* to, const char* from, size_t bytes = kBytes) {
  for (size_t i = 0; i < bytes; i += 32) _mm256_stream_si256((__m256i*)(to + i), _mm256_loadu_si256((const __m256i*)(from + i)));
  if (bytes != 4096) _mm_sfence();
}
void Sum(const char* p, Word* sums) { for (size_t i = 0; i < kBytes; i += 4096) *sums++ = XXH3_64bits(p + i, 4096); }
void Check(const char* body) { Word sums[256]; Sum(body, sums); MUST(!memcmp(sums, body + kBytes, kSums)); }
Word Value(Word step, Word i) { const Word x = (i + (step << 40)) * 0x9e3779b97f4a7c15; return x ^ x >> 29; }

// Fragments that arrive at once on one thread each take a buffer. The last one freed is the warmest.
void Serve(int poll, char* arena) {
  struct Peer { Head head; size_t got = 0; char* body = nullptr; };
  std::vector<Peer> peers(1 << 14);
  std::vector<char*> spare;
  for (epoll_event events[64];;) {
    for (int count = epoll_wait(poll, events, 64, -1); count-- > 0;) {
      const int s = events[count].data.fd;
      Peer& peer = peers[s];
      for (bool more = true; more;) {
        Head next;
        iovec parts[2] = {{peer.body + peer.got, peer.body ? kBody - peer.got : 0}, {&next, sizeof next}};
        const bool discards = peer.body && kWork == 0;
        msghdr message{.msg_iov = parts, .msg_iovlen = discards ? 1u : 2u};
        const ssize_t got = recvmsg(s, &message, MSG_DONTWAIT | (discards ? MSG_TRUNC : 0));
        if (got <= 0) break;
        const size_t of_body = std::min<size_t>(got, parts[0].iov_len);
        more = discards || size_t(got) > of_body;
        if (peer.body && (peer.got += of_body) == kBody) {
          char* const slot = arena + peer.head.offset;
          if (kWork >= 2 && kWork < 5) Check(peer.body);
          for (size_t at = 0; kWork == 5 && at < kBytes; at += 4096) {
            MUST(XXH3_64bits(peer.body + at, 4096) == ((Word*)(peer.body + kBytes))[at / 4096]);
            Stream(slot + at, peer.body + at, 4096);
          }
          if (kWork == 5) _mm_sfence(), memcpy(slot + kBytes, peer.body + kBytes, kSums);
          if (kWork == 3) Stream(slot, peer.body), memcpy(slot + kBytes, peer.body + kBytes, kSums);
          if (kWork != 4) spare.push_back(peer.body);
          Send(s, &peer.head, sizeof(Head));
          peer = {};
        }
        if (size_t(got) == of_body) continue;
        if (const size_t rest = of_body + sizeof next - got) Receive(s, (char*)(&next + 1) - rest, rest);
        if (next.kind == kPing) Send(s, &next, sizeof next);
        if (next.kind == kGet) Lend(s, arena + next.offset, kBody, 0);
        if (next.kind != kPut) continue;
        if (spare.empty()) spare.push_back(Memory(kBody));
        peer = {next, 0, kWork == 4 ? arena + next.offset : spare.back()};
        if (kWork != 4) spare.pop_back();
      }
      if (kLowat) Option(s, SOL_SOCKET, SO_RCVLOWAT, kBody - peer.got);
    }
  }
}

int main() {
  rlimit files;
  getrlimit(RLIMIT_NOFILE, &files), files.rlim_cur = files.rlim_max, setrlimit(RLIMIT_NOFILE, &files);
  struct Board { Counter put, got[3]; };
  Board& board = *(Board*)mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const auto await_read = [&](size_t step) { if (kReaders) board.got[step % 3].Await(step / 3 + 1); };
  std::vector<Place> places;
  std::vector<size_t> used(kNodes);
  for (size_t rank = 0; rank < kRanks; ++rank) {
    for (size_t i = 0; i < kStripes * kWidth; ++i) {
      const size_t node = (rank * kNodes / kRanks + i + i / kWidth * (kNodes == kWidth)) % kNodes;
      places.push_back({node, used[node]});
      used[node] += kSlot;
    }
  }
  const auto head_of = [&](Word kind, size_t step, Place at) { return Head{kind, at.offset + step % 2 * used[at.node]}; };

  std::vector<sockaddr_in> addresses(kNodes, {AF_INET, 0, {htonl(INADDR_LOOPBACK)}});
  std::vector<pid_t> nodes, ranks, readers;
  for (size_t node = 0; node < kNodes; ++node) {
    const int listener = Socket();
    socklen_t length = sizeof(sockaddr_in);
    sockaddr* const at = (sockaddr*)&addresses[node];
    MUST(!bind(listener, at, length) && !listen(listener, 4096) && !getsockname(listener, at, &length));
    nodes.push_back(Spawn([&] {
      setsid();
      char* const arena = Memory(2 * used[node]);
      std::vector<int> polls;
      while (polls.size() < kThreads) std::thread(Serve, polls.emplace_back(epoll_create1(0)), arena).detach();
      for (size_t turn = 0;; ++turn) {
        epoll_event event{EPOLLIN | EPOLLET, {.fd = accept(listener, nullptr, nullptr)}};
        MUST(!epoll_ctl(polls[turn % kThreads], EPOLL_CTL_ADD, event.data.fd, &event));
      }
    }));
    close(listener);
  }
  const auto link = [&](size_t node) {
    thread_local std::vector<int> sockets(kNodes);
    if (sockets[node] == 0) MUST(!connect(sockets[node] = Socket(), (sockaddr*)&addresses[node], sizeof(sockaddr_in)));
    return sockets[node];
  };
  const auto ping = [&](size_t node) {
    if (Head head{kPing}; kControl) Send(link(node), &head, sizeof head), Receive(link(node), &head, sizeof head);
  };

  const auto produce = [&](size_t rank) {
    const size_t words = kStripes * kData * kBytes / 8;
    Word *const values = (Word*)Memory(words * 8), *const parity = (Word*)Memory(kBytes), *const gathered = (Word*)Memory(kBytes);
    const Place* const own = &places[rank * kStripes * kWidth];
    for (size_t step = 0; step < kWarm + kSteps; ++step) {
      if (kReaders || step == 0) for (size_t i = 0; i < words; ++i) values[i] = Value(step, rank * words + i);
      if (step >= 2) await_read(step == kWarm ? step - 1 : step - 2);
      ping(own->node);
      std::deque<int> owing;
      const auto settle = [&] { Head head; Receive(owing.front(), &head, sizeof head), owing.pop_front(); };
      for (size_t i = 0; i < kStripes * kWidth; ++i) {
        const size_t column = i % kWidth, count = kBytes / 8;
        Word *from = column == kData ? parity : values + (i / kWidth * kData + column) * count, sums[256];
        if (kHalo && from != parity) from = (Word*)memcpy(gathered, from, kBytes);
        Sum((char*)from, sums);
        if (kWidth > kData && column == 0) memcpy(parity, from, kBytes);
        if (kWidth > kData && column > 0 && column < kData) for (size_t w = 0; w < count; ++w) parity[w] ^= from[w];
        if (owing.size() == kWindow) settle();
        Head head = head_of(kPut, step, own[i]);
        const int s = owing.emplace_back(link(own[i].node));
        if (kHalo || kCopy || from == parity) {
          const iovec parts[] = {{&head, sizeof head}, {from, kBytes}, {sums, kSums}};
          MUST(writev(s, parts, 3) == ssize_t(sizeof head + kBody));
        } else {
          Send(s, &head, sizeof head, MSG_MORE), Lend(s, (char*)from, kBytes, SPLICE_F_MORE), Send(s, sums, kSums);
        }
      }
      while (!owing.empty()) settle();
      ping(own->node);
      board.put.Arrive(kRanks), board.put.Await(step + 1);
    }
  };
  const auto consume = [&](size_t reader) {
    const size_t count = kRanks * kStripes * kData / kReaders, first = reader * count, words = count * kBytes / 8;
    char *const out = Memory(count * kBytes), *const body = Memory(kBody);
    const auto place = [&](size_t i) { return places[(first + i) / kData * kWidth + (first + i) % kData]; };
    for (size_t step = 0; step < kWarm + kSteps; ++step) {
      board.put.Await(step + 1);
      ping(place(0).node), ping(place(0).node);
      for (size_t asked = 0, i = 0; i < count; ++i) {
        for (; asked < std::min(count, i + kWindow / 2); ++asked) {
          const Head head = head_of(kGet, step, place(asked));
          Send(link(place(asked).node), &head, sizeof head);
        }
        Receive(link(place(i).node), body, kBody), Check(body), Stream(out + i * kBytes, body);
      }
      ping(place(0).node);
      board.got[step % 3].Arrive(kReaders);
      Word wrong = 0;
      for (size_t i = 0; i < words; ++i) wrong |= ((Word*)out)[i] ^ Value(step, reader * words + i);
      MUST(wrong == 0);
    }
  };
  const auto start = [&](std::vector<pid_t>& pids, size_t count, auto body) {
    const size_t together = (kRanks + kReaders + 511) / 512;
    for (size_t first = 0; first < count; first += together) {
      pids.push_back(Spawn([&] { for (size_t i = first; i < std::min(count, first + together); ++i) std::thread(body, i).detach(); }));
    }
  };
  signal(SIGCHLD, [](int) { _exit(1); });
  start(ranks, kRanks, produce), start(readers, kReaders, consume);

  board.put.Await(kWarm), await_read(kWarm - 1);
  const double began = Clock(), before[] = {Cpu(ranks), Cpu(nodes), Cpu(readers)};
  board.put.Await(kWarm + kSteps), await_read(kWarm + kSteps - 1);
  const double gb = kSteps * kRanks * kStripes * kData * kBytes / 1e9, took = Clock() - began;
  printf("%.2f GB/s; core-s/GB: ranks %.3f nodes %.3f readers %.3f\n", gb / took, (Cpu(ranks) - before[0]) / gb,
         (Cpu(nodes) - before[1]) / gb, (Cpu(readers) - before[2]) / gb);
  signal(SIGCHLD, SIG_DFL);
  for (const auto& pids : {ranks, readers, nodes}) for (pid_t pid : pids) kill(pid, SIGKILL);
  while (wait(nullptr) > 0) {}
}
