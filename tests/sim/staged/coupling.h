// Two ranks that hand small steps to each other, over links that all take the same time.
#pragma once

#include "sim/staged/user.h"

namespace sluice::sim {

// One rank, which puts the stream `own` and reads `other`.
class CoupledRank {
 public:
  CoupledRank(std::unique_ptr<User> user, const std::string& own, const std::string& other,
              std::size_t bytes)
      : user_(std::move(user)),
        writer_(user_->OpenWriter(own)),
        reader_(User::OpenReader(other)),
        out_(bytes / sizeof(std::uint32_t)) {}

  [[nodiscard]] User& user() { return *user_; }
  [[nodiscard]] const User::ReaderPtr& reader() const { return reader_; }
  [[nodiscard]] Declaration declaration() const {
    return {.arrays = {{"a", DType::kUint32, {out_.size()}}}, .consumers = {{"g", 1}}};
  }

  Call<void> StartPut(Step step) {
    out_ = ValuesOf(step);
    const Source whole{"a", {{0}, {out_.size()}}, DType::kUint32, out_.data()};
    return user_->Start(User::kPatience, &client::Session::Put, writer_,
                        client::PutCall{step, client::Schema::Of(declaration()).value(), {whole}});
  }
  Call<User::StepPtr> StartOpen(std::optional<Step> step) {
    return user_->StartOpen(reader_, step);
  }
  void ExpectValues(const User::StepPtr& step) {
    std::vector<std::uint32_t> in(out_.size());
    const std::vector<Target> whole{{"a", {{0}, {in.size()}}, DType::kUint32, in.data()}};
    test::Must(user_->Wait(user_->Start(User::kPatience, &client::Session::Get, step, whole)));
    EXPECT_EQ(in, ValuesOf(step->pin.step));
  }
  Call<void> StartRelease(const User::StepPtr& step) {
    return user_->Start<void, User::StepPtr>(User::kPatience, &client::Session::Release, step);
  }

 private:
  [[nodiscard]] std::vector<std::uint32_t> ValuesOf(Step step) const {
    std::vector<std::uint32_t> values(out_.size());
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = HashOf(step, i);
    return values;
  }

  std::unique_ptr<User> user_;
  User::WriterPtr writer_;
  User::ReaderPtr reader_;
  std::vector<std::uint32_t> out_;
};

// The ranks have different gateways, neither of which leads. That is the longest way.
struct Coupling {
  static constexpr Duration kHop = 2ms;

  explicit Coupling(std::uint32_t nodes, std::size_t bytes = 8 * kKiB)
      : users(1, PlanOf(nodes)), a(Connect(), "a", "b", bytes), b(Connect(), "b", "a", bytes) {}

  static Plan PlanOf(std::uint32_t nodes) {
    Plan plan = PlanFor(nodes, 0);
    plan.policy = {};
    plan.arena_bytes = 16 * kMiB;
    plan.link = {.latency = kHop, .jitter = 0s, .bytes_per_s = 100 * kGiB};
    return plan;
  }

  std::unique_ptr<User> Connect() {
    for (;;) {
      auto user = std::make_unique<User>(users.world, users.cluster, fmt::format("r{}", ++hosts));
      Machine& gateway = user->Gateway();
      if (gateway.node->Leading() || std::ranges::count(gateways, &gateway) > 0) continue;
      gateways.push_back(&gateway);
      return user;
    }
  }

  // From the put until `to` has the values.
  static User::StepPtr HandOver(CoupledRank& from, CoupledRank& to, Step step) {
    const auto open = to.StartOpen(step);
    test::Must(from.user().Wait(from.StartPut(step)));
    User::StepPtr opened = test::Must(to.user().Wait(open));
    to.ExpectValues(opened);
    return opened;
  }

  Users users;
  int hosts = 0;
  std::vector<Machine*> gateways;
  CoupledRank a;
  CoupledRank b;
};

}  // namespace sluice::sim
