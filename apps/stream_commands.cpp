// close, abort, retire, rewind, forget and quota.

#include <optional>

#include "base/text.h"
#include "connection.h"

namespace sluice::cli {
namespace {

class Close {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    connection_.DefineForProducer(app);
  }

  Status Run() {
    return connection_.ExplainAttempt(connection_.Connect().and_then([&](const Client& client) {
      return client.CloseStream(stream_, connection_.Remaining());
    }));
  }

 private:
  Connection connection_;
  std::string stream_;
};

class Abort {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    AddStep(app, step_);
    connection_.DefineForProducer(app);
  }

  Status Run() {
    return connection_.ExplainAttempt(connection_.Connect().and_then([&](const Client& client) {
      return client.Abort(stream_, step_, connection_.Remaining());
    }));
  }

 private:
  Connection connection_;
  std::string stream_;
  Step step_ = 0;
};

class Rewind {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    AddStep(app, first_, "The first step to discard");
    connection_.Define(app);
  }

  Status Run() {
    const Result<std::uint32_t> attempt = connection_.Connect().and_then([&](const Client& client) {
      return client.NewAttempt(stream_, first_, connection_.Remaining());
    });
    return attempt.map([](std::uint32_t number) { fmt::print("{}\n", number); });
  }

 private:
  Connection connection_;
  std::string stream_;
  Step first_ = 0;
};

class Retire {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    app.add_option("--consumer", rank_, "The rank to retire [default: all of --group]")
        ->transform(Number(0, kMaxRanks - 1));
    app.add_option("--group", group_, fmt::format("Its group [default: {}]", kPlainGroup));
    connection_.Define(app);
  }

  Status Run() {
    if (!rank_ && !group_) throw CLI::RequiredError("--consumer or --group");
    return connection_.Connect().and_then([&](const Client& client) {
      return client.Retire(stream_, group_.value_or(kPlainGroup), rank_, connection_.Remaining());
    });
  }

 private:
  Connection connection_;
  std::string stream_;
  std::optional<std::string> group_;
  std::optional<Rank> rank_;
};

class Forget {
 public:
  void Define(CLI::App& app) { connection_.Define(app); }

  Status Run() {
    return connection_.Connect().and_then(
        [&](const Client& client) { return client.ForgetStreams(connection_.Remaining()); });
  }

 private:
  Connection connection_;
};

class SetQuota {
 public:
  void Define(CLI::App& app) {
    CLI::Option* streams = app.add_option(
        "STREAM", streams_, "A name, or a prefix and a star. With none, the quotas are listed");
    CLI::Option* memory = app.add_option("--memory", quota_.memory_bytes,
                                         "The most memory for its steps, with parity")
                              ->transform(Size(1))
                              ->needs(streams);
    CLI::Option* flash = app.add_option("--flash", quota_.flash_bytes, "The most flash, likewise")
                             ->transform(Size())
                             ->needs(streams);
    app.add_flag("--remove", remove_, "Remove its quota")->needs(streams)->excludes(memory, flash);
    connection_.Define(app);
  }

  Status Run() {
    if (streams_ && !remove_ && quota_ == Quota{}) {
      throw CLI::ValidationError("give --memory, --flash or --remove");
    }
    return connection_.Connect().and_then([&](const Client& client) {
      return streams_ ? client.SetQuota(*streams_, quota_, connection_.Remaining()) : List(client);
    });
  }

 private:
  [[nodiscard]] Status List(const Client& client) const {
    const auto of = [](const std::optional<std::uint64_t>& cap) {
      return cap ? " of " + FormatSize(*cap) : ", with no cap";
    };
    return client.GetStatus(connection_.Remaining()).map([&](const ClusterStatus& status) {
      for (const auto& [streams, quota, memory, flash] : status.quotas) {
        fmt::print("{}: memory {}{}; flash {}{}\n", Quoted(streams), FormatSize(memory),
                   of(quota.memory_bytes), FormatSize(flash), of(quota.flash_bytes));
      }
    });
  }

  Connection connection_;
  std::optional<std::string> streams_;
  Quota quota_;
  bool remove_ = false;
};

}  // namespace

void AddStreamCommands(const CommandGroup& group) {
  group.Add<Close>("close", "End a stream, so that its readers know that no step will follow");
  group.Add<Abort>("abort", "Discard one step, read or not");
  group.Add<Retire>("retire", "Stop waiting for a consumer, or a whole group, for good");
  group.Add<Rewind>("rewind", "Discard a step and all later ones, and print the new attempt");
  group.Add<Forget>("forget", "Forget the streams that finished long ago, so their names are new");
  group.Add<SetQuota>("quota", "Cap the memory and flash of a stream, or of a prefix");
}

}  // namespace sluice::cli
