// status, top, history and ls.

#include <sys/ioctl.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "base/text.h"
#include "client/archive_calls.h"
#include "connection.h"
#include "history_report.h"
#include "launch/interrupt.h"
#include "listing_report.h"
#include "status_text.h"
#include "wire/status_json.h"

namespace sluice::cli {
namespace {

using Clock = std::chrono::steady_clock;

class ShowStatus {
 public:
  void Define(CLI::App& app) {
    app.add_flag("--json", json_, "Print one line of JSON");
    connection_.Define(app);
    wait_ = app.get_option("--wait");
  }

  Status Run() {
    const bool hasty = wait_->count() == 0;
    return (hasty ? connection_.ConnectPastSilentNodes() : connection_.Connect())
        .and_then([&](const Client& client) {
          return hasty ? client::ArchiveCalls(client).Glance(connection_.Rest())
                       : client.GetStatus(connection_.Rest());
        })
        .map([&](const ClusterStatus& status) {
          fmt::print("{}", json_ ? wire::StatusJson(status) + "\n" : StatusText(status));
        });
  }

 private:
  Connection connection_{10s};
  const CLI::Option* wait_ = nullptr;
  bool json_ = false;
};

// On a terminal, draws over the last frame and cuts off what does not fit. Elsewhere, appends.
void Draw(const std::string& frame) {
  winsize window{};
  if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) != 0 || window.ws_row == 0) {
    fmt::print("{}\n", frame);
  } else {
    std::string screen = "\x1b[H\x1b[?7l";  // to the top, without wrapping
    std::istringstream lines(frame);
    std::string line;
    for (int row = 1; row < window.ws_row && std::getline(lines, line); ++row) {
      screen += "\x1b[2K" + line + "\n";
    }
    fmt::print("{}\x1b[J\x1b[?7h", screen);  // clear below, and wrap again
  }
  std::fflush(stdout);
}

class Top {
 public:
  void Define(CLI::App& app) {
    AddDuration(app, "--interval", interval_, "Time between frames");
    app.add_option("--frames", frames_, "Stop after this many [default: at Ctrl-C]")
        ->transform(Number(1, UINT64_MAX));
    connection_.Define(app);
  }

  Status Run() {
    const auto client = connection_.Connect();
    if (!client) return Fail(client.error());
    EarlierStatus earlier;
    Instant taken = Clock::now();
    for (std::uint64_t frame = 0; frame < frames_; ++frame) {
      if (frame > 0) Sleep();
      auto status = client->GetStatus(connection_.Patience());
      if (launch::Interrupted()) break;
      if (!status) return Fail(status.error());
      const Instant now = Clock::now();
      earlier.age = now - std::exchange(taken, now);
      Draw(StatusText(*status, &earlier));
      earlier.status = std::move(*status);
    }
    return {};
  }

 private:
  void Sleep() const {
    const Instant end = Clock::now() + interval_;
    while (Clock::now() < end && !launch::Interrupted()) std::this_thread::sleep_for(20ms);
  }

  Connection connection_{10s};
  Timeout interval_ = 1s;
  std::uint64_t frames_ = UINT64_MAX;
};

class ShowHistory {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    app.add_option("--last", last_, "Show so many steps [default: 20, or all with --json]")
        ->transform(Number(1, UINT32_MAX));
    app.add_flag("--json", json_, "Print one line of JSON");
    connection_.Define(app);
  }

  Status Run() {
    const std::uint32_t most = last_.value_or(json_ ? wire::kMostRecordedSteps : 20);
    return connection_.Connect()
        .and_then([&](const Client& client) {
          return client::ArchiveCalls(client).History({stream_, most}, connection_.Rest());
        })
        .map([&](const wire::StreamHistory& history) {
          fmt::print("{}", (json_ ? HistoryJson : HistoryText)(stream_, history));
        });
  }

 private:
  Connection connection_;
  std::string stream_;
  std::optional<std::uint32_t> last_;
  bool json_ = false;
};

class ShowStreams {
 public:
  void Define(CLI::App& app) {
    CLI::Option* stream =
        app.add_option("STREAM", wanted_.stream, "Show this stream, with its arrays")
            ->transform(NotEmpty());
    app.add_option("--step", wanted_.step, "Show this step's arrays [default: the newest]")
        ->transform(Number(0, kMaxStep))
        ->needs(stream);
    app.add_flag("--json", json_, "Print one line of JSON");
    connection_.Define(app);
  }

  Status Run() {
    return connection_.Connect()
        .and_then([&](const Client& client) {
          return client::ArchiveCalls(client).List(wanted_, connection_.Rest());
        })
        .map([&](const wire::StreamListing& listing) {
          fmt::print("{}", (json_ ? ListingJson : ListingText)(wanted_, listing));
        });
  }

 private:
  Connection connection_;
  wire::ListStreams wanted_;
  bool json_ = false;
};

}  // namespace

void AddStatusCommands(const CommandGroup& group) {
  group.Add<ShowStatus>("status", "Show the nodes, the steps, and who is holding the workflow up");
  group.Add<Top>("top", "The same, refreshed, with each node's traffic");
  group.Add<ShowHistory>("history", "Show where the time of a stream's recent steps went");
  group.Add<ShowStreams>("ls", "List the streams, or the arrays of one");
}

}  // namespace sluice::cli
