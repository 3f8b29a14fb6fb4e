#include "connection.h"

#include <cstdlib>
#include <mutex>
#include <thread>

#include "base/text.h"
#include "client/archive_calls.h"
#include "client/waiting/tries.h"
#include "io/threads.h"
#include "launch/interrupt.h"

namespace sluice::cli {
namespace {

// As much as any call may take past its timeout.
constexpr Timeout kLeastPatience = 1s;

// A clock that stands still while the process is suspended. Its first use starts it.
Instant AwakeNow() {
  static std::mutex mutex;
  static client::Suspensions suspensions(std::chrono::steady_clock::now());
  static const Status ticking = io::Thread::StartDetached([] {
    for (;; std::this_thread::sleep_for(200ms)) {
      const std::scoped_lock lock(mutex);
      suspensions.Tick(std::chrono::steady_clock::now());
    }
  });
  const std::scoped_lock lock(mutex);
  const Instant now = std::chrono::steady_clock::now();
  return ticking ? now - suspensions.Total(now) : now;
}

}  // namespace

void Connection::Define(CLI::App& app) {
  app.add_option("--cluster", cluster_file_, "The cluster's file [default: $SLUICE_CLUSTER]");
  AddDuration(app, "--wait", wait_, "How long to keep trying");
}

void Connection::DefineForProducer(CLI::App& app) {
  produces_ = true;
  app.add_option("--attempt", attempt_,
                 "The number that `rewind` printed, if the stream has been rewound [default: "
                 "$SLUICE_ATTEMPT]")
      ->envname("SLUICE_ATTEMPT")
      ->transform(Number(0, UINT32_MAX));
  Define(app);
}

Status Connection::ExplainAttempt(Status status) const {
  if (status || status.error().code != Code::kRewound) return status;
  status.error().message += fmt::format(
      ". This command {}. A script from before the rewind must stop. A later one gives the number "
      "that `sluice rewind` printed, and `sluice status --json` shows, as --attempt or in "
      "$SLUICE_ATTEMPT",
      attempt_ ? fmt::format("is of attempt {}", *attempt_) : "names no attempt");
  return status;
}

std::string Connection::cluster_file() const { return FindClusterFile(cluster_file_); }

ClientOptions Connection::Start() {
  launch::CatchInterrupts();
  start_ = AwakeNow();
  return {.cluster_file = cluster_file(),
          .connect_timeout = Patience(),
          .interrupted = launch::Interrupted,
          .attempt = produces_ ? attempt_.value_or(0) : attempt_,
          .on_obstacle = [](const Error& why) {
            Say("sluice: still trying: " + Escaped(why.message));
          }};
}

Result<Client> Connection::ConnectPastSilentNodes() {
  constexpr Timeout kHastyTry = 400ms;
  ClientOptions options = Start();
  const Timeout patience = std::exchange(options.connect_timeout, kHastyTry);
  if (patience > 2 * kHastyTry) {
    Result<Client> client = Client::Connect(options);
    if (client || !IsRetryable(client.error().code)) return client;
  }
  options.connect_timeout = patience;
  return Client::Connect(options);
}

Timeout Connection::Remaining(std::uint64_t bytes) const {
  if (bytes > 0 && wait_ == kDefaultTimeout) return wait_;
  constexpr std::uint64_t kSlowBytesPerMillisecond = 100'000;
  const auto elapsed = duration_cast<Timeout>(AwakeNow() - start_);
  const Timeout left =
      std::max<Timeout>(wait_ - elapsed, 300ms) + Timeout(bytes / kSlowBytesPerMillisecond);
  return left == kDefaultTimeout ? left - 1ms : left;  // Or it would not bound the call.
}

Timeout Connection::Rest() const { return std::max(Remaining(), kLeastPatience); }

Timeout Connection::Patience() const { return std::max(wait_, kLeastPatience); }

std::string FindClusterFile(const std::string& given) {
  const char* const inherited = std::getenv("SLUICE_CLUSTER");
  std::string path = given.empty() && inherited != nullptr ? inherited : given;
  if (path.empty()) {
    throw CLI::ValidationError("name the cluster's file with --cluster, or set SLUICE_CLUSTER");
  }
  return path;
}

CLI::Option* TakeWordsAsTheyAre(CLI::Option* option) {
  constexpr int kMostWords = 100'000;
  return option->take_all()->expected(kMostWords, -1)->allow_extra_args(false);
}

void AddStream(CLI::App& app, std::string& stream) {
  app.add_option("STREAM", stream, "The stream's name")->required()->check(NotEmpty());
}

void AddStep(CLI::App& app, Step& step, const std::string& help) {
  app.add_option("STEP", step, help)->required()->transform(Number(0, kMaxStep));
}

void Consumer::Define(CLI::App& app) {
  AddStream(app, stream);
  app.add_option("--consumer", rank, "This consumer's rank in its group")
      ->required()
      ->transform(Number(0, kMaxRanks - 1));
  app.add_option("--group", group, "The consumer's group")->capture_default_str();
  app.add_option("--ranks", ranks,
                 "How many ranks this job has. Needed once its subscription's number has changed")
      ->transform(Number(1, kMaxRanks));
}

Result<Reader> Consumer::Open(Connection& connection) const {
  return connection.Connect().and_then([&](const Client& client) {
    const ReaderOptions options{ranks != 0 ? std::optional(ranks) : std::nullopt};
    return client::ArchiveCalls(client).OpenReader(stream, {group, rank}, options,
                                                   {.of_script = true});
  });
}

void SaySkipped(const std::vector<StepRange>& skipped) {
  for (const auto& [first, last, stride] : skipped) {
    Say(fmt::format("sluice: the group skipped steps {} to {}{}", first, last,
                    stride > 1 ? fmt::format(", in strides of {}", stride) : ""));
  }
}

// The script may be killed before it acts on a rewind or a loss, or may be gone already. So only
// its own `confirm` counts its consumer as told.
Status ExitIfNews(const Reader& reader, Timeout timeout, Status status) {
  if (status) return status;
  const Code code = status.error().code;
  if (code != Code::kRewound && code != Code::kDataLost) return status;
  if (std::fflush(stdout) != 0) return Fail(Code::kSystem, "cannot write the output");
  if (reader.Postpone(timeout).value_or(true)) {
    status.error().message +=
        ". This consumer is told so until its script has dealt with that and runs `sluice confirm`";
  }
  const ExitCode reported = Report(status);
  throw CLI::RuntimeError(code == Code::kRewound ? kRewound : reported);
}

}  // namespace sluice::cli
