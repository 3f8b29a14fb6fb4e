// A cluster with no workload, and clients whose calls a test starts, times and drops by hand.
#pragma once

#include "sim/staged/rig.h"
#include "support/results.h"

namespace sluice::sim {

// A call in progress. Destroying it cancels it.
template <class T>
struct Call {
  std::shared_ptr<std::optional<Result<T>>> result = std::make_shared<std::optional<Result<T>>>();
  std::unique_ptr<client::Operation> operation{};

  [[nodiscard]] bool done() const { return result->has_value(); }
};

class User {
 public:
  using WriterPtr = client::Session::WriterPtr;
  using ReaderPtr = client::Session::ReaderPtr;
  using StepPtr = client::Session::StepPtr;

  User(World& world, Cluster& cluster, const std::string& host)
      : world_(world),
        cluster_(cluster),
        process_(world.Spawn(host)),
        session_(
            process_.loop(), [&cluster]() -> Result<wire::ClusterFile> { return cluster.file(); },
            host) {
    test::Must(Wait(Start(kPatience, &client::Session::Connect)));
  }
  ~User() { process_.Kill(); }

  [[nodiscard]] client::Session& session() { return session_; }
  [[nodiscard]] Process& process() { return process_; }
  [[nodiscard]] const std::string& host() const { return process_.host(); }
  void Pause() { process_.loop().Pause(); }
  void Resume() { process_.loop().Resume(); }

  template <class T, class... Parameters, class Part>
  Call<T> Start(Timeout timeout,
                client::Session::Steps<T> (Part::*method)(client::Tries&, Parameters...),
                std::type_identity_t<Parameters>... arguments) {
    Call<T> call;
    call.operation = session_.Run<T>(
        timeout, [&](client::Tries& a) { return (session_.*method)(a, arguments...); },
        [result = call.result](Result<T> ended) { *result = std::move(ended); });
    return call;
  }
  template <class T>
  Result<T> Wait(const Call<T>& call) {
    Check(world_.RunUntil([&] { return call.done(); }, 2 * kPatience), "the call ends");
    return call.result->value();
  }

  Call<WriterPtr> StartOpenWriter(const std::string& stream, Rank rank = 0,
                                  Timeout timeout = kPatience,
                                  const client::WriterTerms& terms = {}) {
    return Start(timeout, &client::Session::OpenWriter, stream, rank, terms);
  }
  WriterPtr OpenWriter(const std::string& stream, Rank rank = 0,
                       const client::WriterTerms& terms = {}) {
    return test::Must(Wait(StartOpenWriter(stream, rank, kPatience, terms)));
  }
  // As `sluice put` does.
  WriterPtr OpenWithoutLease(const std::string& stream, Rank rank = 0) {
    return test::Must(Wait(Start(kPatience, &client::Session::OpenWithoutLease, stream, rank, {})));
  }
  static Declaration EmptyStep(std::uint32_t participants = 1) {
    return {.arrays = {{"a", DType::kUint8, {1}}},
            .participants = participants,
            .consumers = {{"g", 1}},
            .fill_timeout = 2s};
  }
  Call<void> StartPut(const WriterPtr& writer, Step step,
                      const Declaration& declaration = EmptyStep(), Timeout timeout = kPatience) {
    return Start(timeout, &client::Session::Put, writer,
                 client::PutCall{step, client::Schema::Of(declaration).value()});
  }
  void Put(const WriterPtr& writer, Step step, std::uint32_t participants = 1) {
    test::Must(Wait(StartPut(writer, step, EmptyStep(participants))));
  }
  void Close(const WriterPtr& writer) { End(writer, core::Attachment::kClosed); }
  void Detach(const WriterPtr& writer) { End(writer, core::Attachment::kDetached); }
  void Administer(const std::string& stream, const wire::StreamCommand::Action& action) {
    test::Must(Wait(Start(kPatience, &client::Session::Administer, stream, action)));
  }

  static ReaderPtr OpenReader(const std::string& stream) {
    return std::make_shared<client::ReaderState>(client::ReaderState{stream, {"g", 0}});
  }
  // With no step, this is Next.
  Call<StepPtr> StartOpen(const ReaderPtr& reader, std::optional<Step> step = std::nullopt,
                          Timeout timeout = kPatience) {
    return Start(timeout, &client::Session::Open, reader, step);
  }
  Status TryRelease(const StepPtr& step) {
    return Wait(Start<void, StepPtr>(kPatience, &client::Session::Release, step));
  }
  void Release(const StepPtr& step) { test::Must(TryRelease(step)); }
  Status Release(const ReaderPtr& reader, Step step) {
    return Wait(Start<void, ReaderPtr, Step>(kPatience, &client::Session::Release, reader, step));
  }
  void AcceptLoss() { test::Must(Wait(Start(kPatience, &client::Session::AcceptLoss))); }
  void AcceptLossOnceItIsNamed() {
    const Instant end = world_.Now() + kPatience;
    while (GetStatus().loss_at_stake == LossAtStake::kNothing && world_.Now() < end)
      world_.RunFor(100ms);
    AcceptLoss();
  }
  ClusterStatus GetStatus() {
    return test::Must(Wait(Start(kPatience, &client::Session::GetStatus)));
  }
  ClusterStatus Glance() { return test::Must(Wait(Start(kPatience, &client::Session::Glance))); }

  // The node that its calls go to.
  Machine& Gateway() {
    std::vector<std::uint64_t> before;
    const auto sent = [&](const Machine& to) {
      return world_.network().Messages(host(), to.address, kControlPort);
    };
    std::ranges::transform(cluster_.machines(), std::back_inserter(before), sent);
    GetStatus();
    return *std::ranges::find_if(cluster_.machines(),
                                 [&](const Machine& to) { return sent(to) > before[to.id]; });
  }

  static constexpr Timeout kPatience = 20s;

 private:
  void End(const WriterPtr& writer, core::Attachment state) {
    test::Must(Wait(Start(kPatience, &client::Session::EndWriter, writer, state)));
  }

  World& world_;
  Cluster& cluster_;
  Process& process_;
  client::Session session_;
};

struct Users {
  explicit Users(std::uint64_t seed = 1, Plan drawn = PlanFor(3, 0), Duration head_start = 2s)
      : plan(std::move(drawn)), world(seed, plan.link) {
    spdlog::set_level(spdlog::level::off);
    Pass(head_start);
  }

  User Connect(const std::string& host) { return {world, cluster, host}; }
  void Pass(Duration duration) { world.RunFor(duration); }

  const Plan plan;
  World world;
  Report report;
  Cluster cluster{world, plan, report};
};

}  // namespace sluice::sim
