// One process that writes and reads several short streams at a time, through one client.
#include <fmt/format.h>

#include <thread>

#include "client/archive_calls.h"
#include "rank.h"

namespace sluice::history {
namespace {

constexpr std::uint64_t kCells = 4;
using Values = std::array<std::uint8_t, kCells>;

// Who reads a member's steps, once it has a backlog.
enum class Kind : std::uint8_t { kDeclared, kGrowing, kSubscribed };

struct Member {
  Kind kind;
  std::string stream;
  Writer writer;
  bool has_lease = true;
  Step next = 0;
};

class Coupler {
 public:
  Coupler(Process& process, Client client) : process_(process), client_(std::move(client)) {}

  Status Run(std::uint64_t round) {
    Status status;
    for (const Kind kind : {Kind::kDeclared, Kind::kGrowing, Kind::kSubscribed}) {
      if (status) status = Begin(kind, round);
    }
    for (int turn = 0; status && turn < 8; ++turn) {
      status = process_.dice().OneIn(2) && unread_ > 0
                   ? ReadAny()
                   : PutStep(members_[process_.dice().Bits() % members_.size()], true);
    }
    for (const Member& member : members_) {
      if (!status) return status;
      status = process_.Do("close", {{"member", member.stream}}, [&](Timeout timeout) {
        return member.has_lease ? member.writer.Close(timeout)
                                : client_.CloseStream(member.stream, timeout);
      });
    }
    while (status) status = ReadAny();
    return Failed(status, Code::kEndOfStream) ? Status() : status;
  }

 private:
  Status Begin(Kind kind, std::uint64_t round) {
    const std::string stream =
        fmt::format("crowd-{}-{}-{}", process_.options().stream.name, round, members_.size());
    const bool has_lease = process_.dice().OneIn(2);
    const Result<Writer> writer = Persist([&] {
      return has_lease
                 ? client_.OpenWriter(stream, 0)
                 : client::ArchiveCalls(client_).OpenWithoutLease(stream, 0, {}, kDefaultTimeout);
    });
    if (!writer) return tl::unexpected(writer.error());
    Member& member = members_.emplace_back(Member{kind, stream, *writer, has_lease});
    Status status;
    for (auto backlog = process_.dice().Between(2, 4); status && backlog > 0; --backlog) {
      status = PutStep(member, false);
    }
    if (status && kind == Kind::kSubscribed) {
      std::ignore = Subscribe(member, "monitor", {.max_lag = 1});  // The check judges its answer.
      status = Subscribe(member, "g", {});
    }
    if (status) status = PutStep(member, true);
    ReaderOptions job;
    if (kind == Kind::kGrowing) job.ranks = 2;
    for (Rank rank = 0; rank < (kind == Kind::kGrowing ? 2 : 1); ++rank) {
      readers_.push_back(client_.OpenReader(stream, "g", rank, job).value());
      identities_.push_back({{"member", stream}, {"consumer", rank}});
    }
    return status;
  }

  Status Subscribe(const Member& member, const std::string& group, const Subscription& terms) {
    const Json details{{"member", member.stream}, {"may_skip", terms.max_lag.has_value()}};
    return process_.Do("subscribe", details, [&](Timeout timeout) {
      return client_.Subscribe(member.stream, group, terms, timeout).map([](Step) {});
    });
  }

  // It seals whatever has become of its non-blocking put, and makes that good only if it is told
  // to.
  Status PutStep(Member& member, bool has_readers) {
    Declaration declaration{.arrays = {{.name = "a",
                                        .dtype = DType::kUint8,
                                        .shape = {kCells},
                                        .fill = std::vector{std::byte{0}}}},
                            .participants = 1,
                            .consumers = {},
                            .fill_timeout = std::chrono::hours(1)};
    const std::uint32_t consumers = member.kind == Kind::kGrowing && has_readers ? 2 : 1;
    if (member.kind != Kind::kSubscribed) declaration.consumers = {{"g", consumers}};
    const Step step = member.next++;
    ++unread_;
    Values values{};
    for (std::uint8_t& value : values) value = process_.dice().Between(1, 255);
    const Json details{
        {"member", member.stream}, {"step", step}, {"values", values}, {"consumers", consumers}};
    const auto cells = [&](std::uint64_t first, std::uint64_t count) {
      return std::vector<Source>{{"a", {{first}, {count}}, DType::kUint8, &values.at(first)}};
    };
    const auto put = [&](const std::vector<Source>& pieces) {
      return process_.Do(pieces.empty() ? "seal" : "put", details, [&](Timeout timeout) {
        return member.writer.Put(step, declaration, pieces,
                                 {.seal = pieces.empty(), .timeout = timeout});
      });
    };
    Pending<void> whole =
        member.writer.StartPut(step, declaration, cells(0, kCells),
                               {.seal = false, .timeout = process_.Invoke("start_put", details)});
    std::ignore = process_.Return(process_.dice().OneIn(2) ? process_.Cancel(std::move(whole))
                                                           : whole.Wait());
    if (Status sealed = put({}); !Failed(sealed, Code::kCancelled)) return sealed;
    const std::uint64_t cut = process_.dice().Between(1, kCells - 1);
    Status saved = put(cells(0, cut)).and_then([&] { return put(cells(cut, kCells - cut)); });
    // The put that failed has taken effect.
    if (Failed(saved, Code::kConflict)) saved = put(cells(0, kCells));
    return saved.and_then([&] { return put({}); });
  }

  Status ReadAny() {
    Json details;
    const Result<OpenStep> open = Persist([&] {
      auto [step, reader] = client_.NextOfAny(readers_, process_.Invoke("next"));
      details = step ? identities_.at(reader.value()) : Json::object();
      if (step) details["step"] = step->step();
      return process_.Return(std::move(step), details);
    });
    if (!open) return tl::unexpected(open.error());
    --unread_;
    const Status got = Persist([&] {
      Values values{};
      const std::vector<Target> all{{"a", {{0}, {kCells}}, DType::kUint8, values.data()}};
      const Status read = open->Get(all, process_.Invoke("get", details));
      return process_.Return(read, {{"values", values}});
    });
    return got.and_then([&] {
      return process_.Do("release", details,
                         [&](Timeout timeout) { return open->Release(timeout); });
    });
  }

  Process& process_;
  Client client_;
  std::vector<Member> members_;
  std::vector<Reader> readers_;
  std::vector<Json> identities_;  // Of `readers_`.
  int unread_ = 0;                // At least.
};

}  // namespace

Status Couple(Process& process, const Client& client) {
  Status status;
  for (std::uint64_t round = 0; status && (round == 0 || !process.WindingDown()); ++round) {
    status = Coupler(process, client).Run(round);
    std::this_thread::sleep_for(process.options().pace);
  }
  return status;
}

}  // namespace sluice::history
