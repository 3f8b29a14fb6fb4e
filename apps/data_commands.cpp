// declare, put, get, release, next and confirm.

#include <algorithm>
#include <csignal>
#include <deque>
#include <optional>
#include <set>

#include "base/text.h"
#include "client/archive_calls.h"
#include "client/run_names.h"
#include "connection.h"
#include "data_files.h"
#include "extracts.h"
#include "geometry/box.h"
#include "launch/interrupt.h"
#include "observed_step.h"

namespace sluice::cli {
namespace {

// For giving up a lease or a pin, which would otherwise lapse by itself.
constexpr Timeout kGoodbyeTimeout = 3s;

// A goodbye keeps to --wait like any call that is worth finishing. A cluster that has been out of
// reach until --wait ran out is not waited for again.
Timeout GoodbyeAfter(const Status& work, const Connection& connection) {
  const bool unreachable = !work && work.error().code == Code::kUnavailable;
  return std::min(kGoodbyeTimeout, unreachable ? connection.Remaining() : connection.Rest());
}

Status ExitIfNews(const Reader& reader, const Connection& connection, const Status& status) {
  return cli::ExitIfNews(reader, GoodbyeAfter(status, connection), status);
}

void AddFirstStep(CLI::App& app, std::optional<Step>& first_step) {
  app.add_option("--first-step", first_step,
                 "The stream's very first step, which tells a new stream from a lost one after a "
                 "loss past the parity [default: $SLUICE_FIRST_STEP]")
      ->envname("SLUICE_FIRST_STEP")
      ->transform(Number(0, kMaxStep));
}

class Declare {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    AddStep(app, step_);
    app.add_option("--bytes", bytes_, "The buffer's size")->required()->transform(Size());
    app.add_option("--participants", declaration_.participants, "How many ranks put")
        ->required()
        ->transform(Number(1, kMaxRanks));
    app.add_option("--consumers", consumers_,
                   "How many ranks must release it. With 0, it is for subscribers")
        ->required()
        ->transform(Number(0, kMaxRanks));
    app.add_flag("--keep-newest", declaration_.keep_newest,
                 "Keep it for observers until a later step is declared. It awaits no subscriber");
    AddDuration(app, "--fill-timeout", declaration_.fill_timeout,
                "Readers get an error once it has received nothing for this long");
    app.add_option("--queue-limit", declaration_.queue_limit,
                   "Puts wait while this many older steps are not yet freed")
        ->transform(Number(0, UINT32_MAX));
    app.add_option("--open-steps", declaration_.open_steps,
                   "Keep memory for so many of the stream's steps, whatever other streams do")
        ->transform(Number(0, kMaxOpenSteps));
    app.add_option("--puts-per-rank", declaration_.puts_per_rank,
                   "The most puts that one rank makes to the step")
        ->transform(Number(0, UINT32_MAX));
    AddFirstStep(app, first_step_);
    connection_.DefineForProducer(app);
  }

  Status Run() {
    declaration_.arrays = {{.name = kPlainArray, .shape = {bytes_}}};
    if (consumers_ > 0) declaration_.consumers = {{kPlainGroup, consumers_}};
    return connection_.ExplainAttempt(connection_.Connect().and_then([&](const Client& client) {
      return client::ArchiveCalls(client).Declare(stream_, step_, declaration_, first_step_,
                                                  connection_.Remaining());
    }));
  }

 private:
  Connection connection_;
  std::string stream_;
  Step step_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint32_t consumers_ = 0;
  Declaration declaration_;
  std::optional<Step> first_step_;
};

class Put {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    AddStep(app, step_);
    TakeWordsAsTheyAre(
        app.add_option("FILE", files_,
                       "The bytes to put, or - for standard input. Several go end to end"))
        ->required();
    app.add_option("--participant", participant_, "This producer's rank")
        ->required()
        ->transform(Number(0, kMaxRanks - 1));
    app.add_option("--offset", offset_, "Where in the buffer they go")
        ->required()
        ->transform(Size());
    app.add_flag("--no-seal", more_to_come_, "This rank will put more of the step");
    app.add_option(
        "--run", options_.run,
        "Names this copy of the model, so that no step mixes two [default: $SLUICE_RUN]");
    connection_.DefineForProducer(app);
  }

  Status Run() {
    if (more_to_come_ && client::RunNameOf(options_.run, {}).unnamed) {
      return Fail(
          Code::kInvalidArgument,
          "stream {} step {} needs a run's name, since another command is to seal it. Start "
          "the script that makes these puts with `sluice run -- COMMAND`",
          Quoted(stream_), step_);
    }
    std::vector<InputFile> inputs;
    for (const std::string& file : files_) {
      const auto input = InputFile::Open(file);
      if (!input) return Fail(input.error());
      inputs.push_back(*input);
    }
    // Opened before any pipe is read, so that a rewind meanwhile refuses this put.
    const auto writer = connection_.Connect().and_then([&](const Client& client) {
      return client::ArchiveCalls(client).OpenWithoutLease(stream_, participant_, options_,
                                                           connection_.Remaining());
    });
    if (!writer) return connection_.ExplainAttempt(Fail(writer.error()));
    const Status put = DrainPipes(*writer, inputs).and_then([&] { return Send(*writer, inputs); });
    return connection_.ExplainAttempt(
        put.map_error([&](const Error& why) { return GiveBack(inputs, why); }));
  }

 private:
  // A script may try again only if the same command would put the same bytes.
  static Error GiveBack(std::span<const InputFile> inputs, Error why) {
    for (const InputFile& input : inputs) {
      if (input.GiveBack() || !IsRetryable(why.code)) continue;
      why = {Code::kSystem,
             fmt::format(
                 "{}. The pipe {} has been read, so repeat the put only with the same bytes anew",
                 why.message, Quoted(input.path.native()))};
    }
    return why;
  }

  // Takes nothing from an inherited pipe before the step has room. Holds no more than the step can
  // take, plus what is too little to ask about.
  [[nodiscard]] Status DrainPipes(const Writer& writer, std::span<InputFile> inputs) {
    constexpr std::uint64_t kUnaskedBytes = 16 * kMiB;
    std::optional<Result<std::uint64_t>> size;
    std::uint64_t earlier = 0;
    for (InputFile& input : inputs) {
      if (input.IsInheritedPipe() && !size) {
        connection_.Excuse(input.AwaitBytes());
        size = DeclaredBytes(writer);
        if (!*size && IsRetryable(size->error().code)) return Fail(size->error());
      }
      Status drained = input.Drain([&](std::uint64_t bytes, Duration waited) -> Status {
        connection_.Excuse(waited);
        if (earlier + bytes < kUnaskedBytes) return {};
        if (!size) size = DeclaredBytes(writer);
        if (!*size) return Fail(size->error());
        if (offset_ + earlier + bytes <= **size) return {};
        return Fail(Code::kInvalidArgument,
                    "stream {} step {}: {} goes on past the end of the step, which has {} bytes",
                    Quoted(stream_), step_, Quoted(input.path.native()), **size);
      });
      if (!drained) return drained;
      earlier += input.bytes;
    }
    return {};
  }

  [[nodiscard]] Result<std::uint64_t> DeclaredBytes(const Writer& writer) const {
    return writer.AwaitRoom(step_, connection_.Rest())
        .and_then([&](const Declaration& declaration) -> Result<std::uint64_t> {
          const auto array = std::ranges::find(declaration.arrays, kPlainArray, &ArraySpec::name);
          if (array != declaration.arrays.end()) return geometry::Elements(array->shape);
          return Fail(Code::kInvalidArgument, "stream {} step {} has no array '{}'",
                      Quoted(stream_), step_, kPlainArray);
        });
  }

  [[nodiscard]] Status Send(const Writer& writer, std::span<const InputFile> inputs) const {
    std::vector<Source> pieces;
    std::uint64_t bytes = 0;
    for (const InputFile& input : inputs) {
      if (input.bytes == 0) continue;  // It may only seal a rank of any step.
      pieces.push_back({.array = kPlainArray,
                        .box = {{offset_ + bytes}, {input.bytes}},
                        .data = input.data.get(),
                        .may_change = input.in_place});
      bytes += input.bytes;
    }
    const bool from_files = std::ranges::any_of(
        inputs, [](const InputFile& input) { return input.opened_as.has_value(); });
    Status put = writer.Put(
        step_, pieces,
        {.seal = !more_to_come_ && !from_files, .timeout = connection_.Remaining(bytes)});
    if (!from_files || (!put && put.error().code != Code::kConflict)) return put;
    if (const auto changed = std::ranges::find_if(inputs, &InputFile::Changed);
        changed != inputs.end()) {
      return ChangedDuringThePut(Quoted(changed->path.native()));
    }
    if (!put) return put;
    // Writes through a mapping leave a file's times alone. A repeat compares the bytes themselves.
    const Timeout rest = std::max(connection_.Rest(), connection_.Remaining(bytes));
    put = writer.Put(step_, pieces, {.seal = !more_to_come_, .timeout = rest});
    return put || put.error().code != Code::kConflict ? put : ChangedDuringThePut("a file");
  }

  [[nodiscard]] Status ChangedDuringThePut(std::string_view file) const {
    return Fail(
        Code::kConflict,
        "{} changed during the put, which did not seal: abort step {} of {}, or rewind to it", file,
        step_, Quoted(stream_));
  }

  Connection connection_;
  std::string stream_;
  Step step_ = 0;
  Rank participant_ = 0;
  WriterOptions options_;
  std::uint64_t offset_ = 0;
  std::vector<std::string> files_;
  bool more_to_come_ = false;
};

class Get {
 public:
  void Define(CLI::App& app) {
    consumer_.Define(app);
    rank_given_ = app.get_option("--consumer")->required(false);
    app.add_option("STEP", step_, "The step's number, or with --observe, `latest`")
        ->required()
        ->transform(StepOrLatest());
    app.add_flag("--observe", observe_, "Read as no consumer, and hold nothing up")
        ->excludes("--consumer", "--group", "--ranks");
    app.add_option("-o,--output", files_,
                   "Where to write, or - for standard output. May be repeated")
        ->allow_extra_args(false)
        ->required()
        ->check(NotEmpty());
    app.add_option("--array", arrays_, "The array, whose bytes come in C order")
        ->allow_extra_args(false)
        ->default_str(kPlainArray);
    app.add_option("--offset", offsets_, "The first byte to get")
        ->allow_extra_args(false)
        ->transform(Size());
    app.add_option("--length", lengths_, "How many bytes [default: the rest]")
        ->allow_extra_args(false)
        ->transform(Size());
    app.add_option("--select", slices_, "Only these elements, as in NumPy: 0,::8,100:200")
        ->allow_extra_args(false)
        ->excludes("--offset", "--length");
    app.add_option("--points", points_file_,
                   "Only the points in this file: on each line, indices along the last axes")
        ->excludes("--offset", "--length");
    connection_.Define(app);
  }

  Status Run() {
    RequireUsage(CheckCounts());
    if (!observe_ && rank_given_->empty()) throw CLI::RequiredError("--consumer or --observe");
    if (!observe_ && step_ == kLatest) throw CLI::ValidationError("`latest` needs --observe");
    if (Status read = ReadPoints(); !read) return read;
    // No signal may leave a draft or a pin behind.
    launch::CatchInterrupts();
    std::signal(SIGPIPE, SIG_IGN);
    if (Status opened = OpenOutputs(); !opened) return opened;
    if (observe_) {
      return Observe(connection_, consumer_.stream, step_, [&](const OpenStep& step) {
        const bool latest = std::exchange(step_, step.step()) == kLatest;
        return Write(step).map([&] {
          if (latest) Say(fmt::format("step {}", step_));
        });
      });
    }
    const Result<Reader> reader = consumer_.Open(connection_);
    if (!reader) return Fail(reader.error());
    return ExitIfNews(
        *reader, connection_,
        reader->Open(step_, connection_.Remaining()).and_then([&](const OpenStep& step) {
          return Write(step);
        }));
  }

 private:
  [[nodiscard]] Status ReadPoints() {
    if (!points_file_) return {};
    return ReadPointsFile(*points_file_).map([&](std::string text) { points_ = std::move(text); });
  }

  [[nodiscard]] Status Write(const OpenStep& step) {
    Status done = ExtractsOf(step).and_then(
        [&](const auto& extracts) { return CopyOut(step, extracts, connection_.Patience()); });
    std::ignore = step.Unpin(GoodbyeAfter(done, connection_));
    // A network file system may report a full disk only at the close.
    for (OutputFile& output : outputs_) done = done.and_then([&] { return output.Close(); });
    for (OutputFile& output : outputs_) done = done.and_then([&] { return output.Publish(); });
    return done;
  }

  [[nodiscard]] Status OpenOutputs() {
    std::set<std::filesystem::path> taken;
    for (const std::string& file : files_) {
      if (Status opened = outputs_.emplace_back().Open(file); !opened) return opened;
      const auto destination = outputs_.back().Destination();
      if (destination && !taken.insert(*destination).second) {
        throw CLI::ValidationError(fmt::format("the output {} is given twice", Quoted(file)));
      }
    }
    return {};
  }

  [[nodiscard]] Status CheckCounts() const {
    for (const std::size_t count :
         {arrays_.size(), slices_.size(), offsets_.size(), lengths_.size()}) {
      if (count <= 1 || count == files_.size()) continue;
      return Fail(Code::kInvalidArgument,
                  "give --array, --select, --offset and --length once, or once for each --output");
    }
    return {};
  }

  // An option's value for one output.
  template <class T>
  static std::optional<T> For(std::size_t output, const std::vector<T>& values) {
    if (values.empty()) return std::nullopt;
    return values[values.size() == 1 ? 0 : output];
  }

  [[nodiscard]] Result<std::vector<Extract>> ExtractsOf(const OpenStep& step) {
    std::vector<Extract> extracts;
    for (std::size_t i = 0; i < outputs_.size(); ++i) {
      const auto array = FindArray(consumer_.stream, step, For(i, arrays_).value_or(kPlainArray));
      if (!array) return Fail(array.error());
      const std::string slices = For(i, slices_).value_or("");
      Result<Picked> picked = points_file_ ? Pick(**array, slices, points_) : Pick(**array, slices);
      if (!picked) return Fail(picked.error());
      const std::uint64_t offset = For(i, offsets_).value_or(0);
      const auto length = LengthIn(**array, picked->box, offset, For(i, lengths_));
      if (!length) return Fail(length.error());
      extracts.push_back({*array, *std::move(picked), offset, *length, &outputs_[i]});
    }
    return extracts;
  }

  [[nodiscard]] Result<std::uint64_t> LengthIn(const ArraySpec& array, const Box& picked,
                                               std::uint64_t offset,
                                               std::optional<std::uint64_t> given) const {
    const std::size_t element = SizeOf(array.dtype);
    const std::uint64_t total = geometry::Elements(picked.count) * element;
    const std::uint64_t length = given.value_or(total - std::min(offset, total));
    if (offset + length <= total && offset % element == 0 && length % element == 0) return length;
    return Fail(
        Code::kInvalidArgument,
        "stream {} step {}: offset {} and length {} are {} array {}, which is {} bytes of {}",
        Quoted(consumer_.stream), step_, offset, length,
        offset + length > total ? "out of the bounds of" : "not whole elements of",
        Quoted(array.name), total, DTypeName(array.dtype));
  }

  Connection connection_;
  Consumer consumer_;
  const CLI::Option* rank_given_ = nullptr;
  bool observe_ = false;
  Step step_ = 0;
  std::vector<std::string> files_;
  std::vector<std::string> arrays_;
  std::vector<std::string> slices_;
  std::optional<std::string> points_file_;
  std::string points_;
  std::vector<std::uint64_t> offsets_;
  std::vector<std::uint64_t> lengths_;
  std::deque<OutputFile> outputs_;  // as files_
};

class Release {
 public:
  void Define(CLI::App& app) {
    consumer_.Define(app);
    AddStep(app, step_);
    connection_.Define(app);
  }

  Status Run() {
    return consumer_.Open(connection_).and_then([&](const Reader& reader) {
      return ExitIfNews(reader, connection_, reader.Release(step_, connection_.Remaining()));
    });
  }

 private:
  Connection connection_;
  Consumer consumer_;
  Step step_ = 0;
};

class Next {
 public:
  void Define(CLI::App& app) {
    consumer_.Define(app);
    app.add_flag(
        "--skipped", print_skipped_,
        "Also print the steps that max_lag skipped, as lines of `skipped FIRST STRIDE LAST`");
    connection_.Define(app);
  }

  Status Run() {
    const Result<Reader> reader = consumer_.Open(connection_);
    if (!reader) return Fail(reader.error());
    const Result<OpenStep> step = reader->Next(connection_.Remaining());
    if (step) {
      fmt::print("{}\n", step->step());
      Tell(step->skipped());
      std::ignore = step->Unpin(GoodbyeAfter({}, connection_));
      return {};
    }
    const Error& error = step.error();
    if (error.code == Code::kEndOfStream) {
      const Result<std::vector<StepRange>> skipped = reader->Skipped(connection_.Rest());
      if (!skipped) return Fail(skipped.error());
      Tell(*skipped);
      throw CLI::RuntimeError(kNoMoreSteps);
    }
    const bool names_step = error.code == Code::kIncomplete || error.code == Code::kRewound ||
                            error.code == Code::kDataLost;
    if (names_step && error.step) fmt::print("{}\n", *error.step);
    return ExitIfNews(*reader, connection_, Fail(error));
  }

 private:
  void Tell(const std::vector<StepRange>& skipped) const {
    if (!print_skipped_) return SaySkipped(skipped);
    for (const auto& [first, last, stride] : skipped) {
      fmt::print("skipped {} {} {}\n", first, stride, last);
    }
  }

  bool print_skipped_ = false;
  Connection connection_;
  Consumer consumer_;
};

class Confirm {
 public:
  void Define(CLI::App& app) {
    consumer_.Define(app);
    connection_.Define(app);
  }

  Status Run() {
    return consumer_.Open(connection_).and_then([&](const Reader& reader) {
      return reader.Confirm(connection_.Remaining());
    });
  }

 private:
  Connection connection_;
  Consumer consumer_;
};

}  // namespace

void AddDataCommands(const CommandGroup& group) {
  group.Add<Declare>("declare", "Declare a step of plain bytes");
  group.Add<Put>("put", "Put one participant's bytes, and seal");
  group.Add<Get>("get", "Wait until a step is complete, and write its bytes to a file");
  group.Add<Release>("release", "Say that a consumer is done with a step");
  group.Add<Next>("next", "Wait for a consumer's oldest unreleased step, and print its number");
  group.Add<Confirm>("confirm", "Say that a consumer has dealt with a rewind or a loss");
}

}  // namespace sluice::cli
