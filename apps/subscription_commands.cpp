// subscribe and unsubscribe.

#include "connection.h"

namespace sluice::cli {
namespace {

void AddSubscriber(CLI::App& app, std::string& stream, std::string& group) {
  AddStream(app, stream);
  app.add_option("GROUP", group, "The consumer group's name")->required()->transform(NotEmpty());
}

class Subscribe {
 public:
  void Define(CLI::App& app) {
    AddSubscriber(app, stream_, group_);
    app.add_option("--ranks", terms_.ranks, "How many ranks must release each step")
        ->transform(Number(1, kMaxRanks))
        ->capture_default_str();
    app.add_option("--every", terms_.every, "Take the steps whose numbers are multiples of this")
        ->transform(Number(1, kMaxStep));
    app.add_option("--arrays", terms_.arrays, "Take the steps that have any of these, as in a,b")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->transform(NotEmpty());
    app.add_option("--max-lag", terms_.max_lag,
                   "Skip unopened steps beyond this many, or if puts need their room")
        ->transform(Number(1, UINT32_MAX));
    CLI::Option* first = app.add_option("--from", terms_.first_step,
                                        "Begin at this step [default: the oldest that waits for a "
                                        "subscriber, or else the next]")
                             ->transform(Number(0, kMaxStep));
    app.add_flag("--from-oldest", terms_.from_oldest, "Begin with the steps that others still hold")
        ->excludes(first);
    connection_.Define(app);
  }

  Status Run() {
    for (std::string& array : terms_.arrays) CLI::detail::trim(array);
    return connection_.Connect()
        .and_then([&](const Client& client) {
          return client.Subscribe(stream_, group_, terms_, connection_.Remaining());
        })
        .map([](Step first) { fmt::print("{}\n", first); });
  }

 private:
  Connection connection_;
  std::string stream_;
  std::string group_;
  Subscription terms_;
};

class Unsubscribe {
 public:
  void Define(CLI::App& app) {
    AddSubscriber(app, stream_, group_);
    connection_.Define(app);
  }

  Status Run() {
    return connection_.Connect().and_then([&](const Client& client) {
      return client.Unsubscribe(stream_, group_, connection_.Remaining());
    });
  }

 private:
  Connection connection_;
  std::string stream_;
  std::string group_;
};

}  // namespace

void AddSubscriptionCommands(const CommandGroup& group) {
  group.Add<Subscribe>("subscribe", "Make a group a consumer, and print its first step");
  group.Add<Unsubscribe>("unsubscribe", "End a group's subscription");
}

}  // namespace sluice::cli
