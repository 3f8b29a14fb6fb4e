// status and top.

#include <sys/ioctl.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "base/text.h"
#include "connection.h"
#include "launch/interrupt.h"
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
  }

  Status Run() {
    return connection_.Connect()
        .and_then([&](const Client& client) { return client.GetStatus(connection_.Rest()); })
        .map([&](const ClusterStatus& status) {
          fmt::print("{}", json_ ? wire::StatusJson(status) + "\n" : StatusText(status));
        });
  }

 private:
  Connection connection_{10s};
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

}  // namespace

void AddStatusCommands(const CommandGroup& group) {
  group.Add<ShowStatus>("status", "Show the nodes, the steps, and who is holding the workflow up");
  group.Add<Top>("top", "The same, refreshed, with each node's traffic");
}

}  // namespace sluice::cli
