// declare, put, get, release and next.

#include <algorithm>
#include <array>
#include <csignal>
#include <numeric>
#include <optional>

#include "base/text.h"
#include "connection.h"
#include "data_files.h"

namespace sluice::cli {
namespace {

// For giving up a lease or a pin, which would otherwise lapse by itself.
constexpr Timeout kGoodbyeTimeout = 3s;

class Declare {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    AddStep(app, step_);
    app.add_option("--bytes", bytes_, "The buffer's size")->required()->transform(Size());
    app.add_option("--participants", declaration_.participants, "How many ranks put")
        ->required()
        ->transform(Number(1, kMaxRanks));
    app.add_option("--consumers", consumers_, "How many ranks must release it")
        ->required()
        ->transform(Number(1, kMaxRanks));
    AddDuration(app, "--fill-timeout", declaration_.fill_timeout,
                "Readers get an error once it has received nothing for this long");
    app.add_option("--queue-limit", declaration_.queue_limit,
                   "Puts wait while this many older steps are not yet freed")
        ->transform(Number(0, UINT32_MAX));
    connection_.Define(app);
  }

  Status Run() {
    declaration_.arrays = {{.name = kPlainArray, .shape = {bytes_}}};
    declaration_.consumers = {{kPlainGroup, consumers_}};
    return connection_.Connect().and_then([&](const Client& client) {
      return client.Declare(stream_, step_, declaration_, connection_.Remaining());
    });
  }

 private:
  Connection connection_;
  std::string stream_;
  Step step_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint32_t consumers_ = 0;
  Declaration declaration_;
};

class Put {
 public:
  void Define(CLI::App& app) {
    AddStream(app, stream_);
    AddStep(app, step_);
    app.add_option("FILE", file_, "The bytes to put, or - for standard input")->required();
    app.add_option("--participant", participant_, "This producer's rank")
        ->required()
        ->transform(Number(0, kMaxRanks - 1));
    app.add_option("--offset", offset_, "Where in the buffer they go")
        ->required()
        ->transform(Size());
    app.add_flag("--no-seal", more_to_come_, "This rank will put more of the step");
    connection_.Define(app);
  }

  Status Run() {
    const auto input = InputFile::Open(file_);
    if (!input) return Fail(input.error());
    const auto writer = connection_.Connect().and_then([&](const Client& client) {
      return client.OpenWriter(stream_, participant_, connection_.Remaining());
    });
    if (!writer) return Fail(writer.error());
    const Source piece{
        .array = kPlainArray, .box = {{offset_}, {input->bytes}}, .data = input->data.get()};
    Status put =
        writer->Put(step_, {&piece, 1},
                    {.seal = !more_to_come_, .timeout = connection_.Remaining(input->bytes)});
    std::ignore = writer->Detach(kGoodbyeTimeout);
    return put;
  }

 private:
  Connection connection_;
  std::string stream_;
  Step step_ = 0;
  Rank participant_ = 0;
  std::uint64_t offset_ = 0;
  std::string file_;
  bool more_to_come_ = false;
};

std::uint64_t Elements(std::span<const std::uint64_t> shape) {
  return std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
}

// The largest box that starts at element `first` and is a run of at most `limit`, in C order.
Box RunFrom(std::uint64_t first, std::uint64_t limit, std::span<const std::uint64_t> shape) {
  Box box{.start = std::vector<std::uint64_t>(shape.size()),
          .count = std::vector<std::uint64_t>(shape.size(), 1)};
  bool whole_so_far = true;
  for (std::size_t axis = shape.size(); axis-- > 0;) {
    box.start[axis] = first % shape[axis];
    if (whole_so_far) box.count[axis] = std::clamp(limit, 1UL, shape[axis] - box.start[axis]);
    whole_so_far = box.count[axis] == shape[axis];
    first /= shape[axis];
    limit /= shape[axis];
  }
  return box;
}

// The pieces that bring the array's bytes, from `offset` on, into `memory`.
std::vector<Target> PiecesFor(const ArraySpec& array, std::uint64_t offset, ByteSpan memory) {
  const std::size_t element = SizeOf(array.dtype);
  std::vector<Target> pieces;
  for (std::size_t done = 0; done < memory.size();) {
    Box box = RunFrom((offset + done) / element, (memory.size() - done) / element, array.shape);
    const std::size_t bytes = Elements(box.count) * element;
    pieces.push_back({array.name, std::move(box), array.dtype, &memory[done]});
    done += bytes;
  }
  return pieces;
}

class Get {
 public:
  void Define(CLI::App& app) {
    consumer_.Define(app);
    AddStep(app, step_);
    app.add_option("-o,--output", file_, "Where to write, or - for standard output")
        ->required()
        ->check(NotEmpty());
    app.add_option("--array", array_, "The array, whose bytes come in C order")
        ->capture_default_str();
    app.add_option("--offset", offset_, "The first byte to get")->transform(Size());
    app.add_option("--length", length_, "How many bytes [default: the rest]")->transform(Size());
    connection_.Define(app);
  }

  Status Run() {
    // No signal may leave a draft or a pin behind.
    CatchInterrupts();
    std::signal(SIGPIPE, SIG_IGN);
    if (Status opened = output_.Open(file_); !opened) return opened;
    const auto step = consumer_.Open(connection_).and_then([&](const Reader& reader) {
      return reader.Open(step_, connection_.Remaining());
    });
    if (!step) return Fail(step.error());
    const Status copied = FindArray(step->declaration()).and_then([&](const ArraySpec& array) {
      return LengthIn(array).and_then(
          [&](std::uint64_t bytes) { return Copy(*step, array, bytes); });
    });
    std::ignore = step->Unpin(kGoodbyeTimeout);
    return copied.and_then([&] { return output_.Finish(); });
  }

 private:
  [[nodiscard]] Result<ArraySpec> FindArray(const Declaration& declaration) const {
    const auto found = std::ranges::find(declaration.arrays, array_, &ArraySpec::name);
    if (found != declaration.arrays.end()) return *found;
    std::vector<std::string> names;
    for (const ArraySpec& array : declaration.arrays) {
      if (names.size() < kMaxListedRanks) names.push_back(Quoted(array.name));
    }
    return Fail(Code::kNoSuchArray, "stream {} step {} has no array {}: give --array one of {}{}",
                Quoted(consumer_.stream), step_, Quoted(array_), fmt::join(names, ", "),
                names.size() < declaration.arrays.size() ? ", ..." : "");
  }

  [[nodiscard]] Result<std::uint64_t> LengthIn(const ArraySpec& array) const {
    const std::size_t element = SizeOf(array.dtype);
    const std::uint64_t total = Elements(array.shape) * element;
    const std::uint64_t length = length_.value_or(total - std::min(offset_, total));
    if (offset_ + length <= total && offset_ % element == 0 && length % element == 0) return length;
    return Fail(
        Code::kInvalidArgument,
        "stream {} step {}: offset {} and length {} are {} array {}, which is {} bytes of {}",
        Quoted(consumer_.stream), step_, offset_, length,
        offset_ + length > total ? "out of the bounds of" : "not whole elements of", Quoted(array_),
        total, DTypeName(array.dtype));
  }

  // Fetches each chunk while the one before it is written.
  Status Copy(const OpenStep& step, const ArraySpec& array, std::uint64_t length) {
    const std::uint64_t chunk_bytes = std::min(length, 8 * kMiB);
    std::array<Bytes, 2> buffers{Bytes(chunk_bytes), Bytes(chunk_bytes)};
    ByteView fetched;
    for (std::uint64_t done = 0; done < length; done += fetched.size()) {
      const ByteSpan chunk = ByteSpan(buffers[0]).first(std::min(chunk_bytes, length - done));
      auto fetch = step.StartGet(PiecesFor(array, offset_ + done, chunk), connection_.Patience());
      Status status = output_.Write(fetched).and_then([&] { return fetch.Wait(); });
      if (!status) return status;
      if (Interrupted()) return Fail(Code::kCancelled, "interrupted");
      fetched = chunk;
      std::swap(buffers[0], buffers[1]);
    }
    return output_.Write(fetched);
  }

  Connection connection_;
  Consumer consumer_;
  Step step_ = 0;
  std::string array_ = kPlainArray;
  std::uint64_t offset_ = 0;
  std::optional<std::uint64_t> length_;
  std::string file_;
  OutputFile output_;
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
      return reader.Release(step_, connection_.Remaining());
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
    connection_.Define(app);
  }

  Status Run() {
    const auto step = consumer_.Open(connection_).and_then([&](const Reader& reader) {
      return reader.Next(connection_.Remaining());
    });
    if (step) {
      fmt::print("{}\n", step->step());
      std::ignore = step->Unpin(kGoodbyeTimeout);
      return {};
    }
    const Error& error = step.error();
    if (error.code == Code::kEndOfStream) throw CLI::RuntimeError(kNoMoreSteps);
    if (error.code == Code::kIncomplete && error.step) fmt::print("{}\n", *error.step);
    return Fail(error);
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
}

}  // namespace sluice::cli
