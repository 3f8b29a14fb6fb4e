#include "check_traffic.h"

#include <cstring>
#include <future>
#include <numeric>
#include <random>

namespace sluice::cli {
namespace {

constexpr std::uint64_t kTinyPart = 4 * kKiB;
constexpr std::uint64_t kFirstPart = 64 * kKiB;
constexpr std::uint64_t kLargestPart = 64 * kMiB;
constexpr double kLongEnough = 1;  // Seconds.
constexpr std::size_t kRepeats = 3;

template <class T, class Projection = std::identity>
T MedianOf(std::vector<T> values, Projection projection = {}) {
  std::ranges::sort(values, {}, projection);
  return values[values.size() / 2];
}

// One of the ranks that this host plays, with a client and a thread of its own.
struct PlayedRank {
  Writer writer;
  Reader reader;
  Bytes got;
};

class Meter {
 public:
  Meter(Company& company, std::vector<PlayedRank> ranks)
      : company_(company), place_(company.place()), ranks_(std::move(ranks)) {}

  // With parts of `part` bytes, which grow until a step is long enough or has `most_bytes`.
  Result<Timing> Measure(std::optional<std::uint32_t> only_host, std::uint64_t part,
                         std::uint64_t most_bytes) {
    const std::uint64_t parts = ranks_.size() * (only_host ? 1 : place_.hosts);
    const std::uint64_t largest = std::clamp(most_bytes / parts, kTinyPart, kLargestPart);
    part = std::min(part, largest);
    std::vector<Timing> steps;
    // The first step of each size also finds its room, so it does not count.
    for (bool settled = false; steps.size() < kRepeats;) {
      Result<Timing> step = OneStep(only_host, part);
      if (!step) return step;
      if (settled) steps.push_back(*step);
      settled = settled || step->put_seconds >= kLongEnough || part == largest;
      const double growth = std::min(8.0, 1.5 * kLongEnough / step->put_seconds);
      if (!settled) part = std::min(largest, std::uint64_t(double(part) * growth));
    }
    Timing timing = MedianOf(steps, &Timing::put_seconds);
    timing.get_seconds = MedianOf(steps, &Timing::get_seconds).get_seconds;
    return timing;
  }

  Status Close() {
    return OnEach(
        [&](PlayedRank& rank, std::size_t) { return rank.writer.Close(place_.patience); });
  }

 private:
  template <class Work>
  Status OnEach(const Work& work) {
    std::vector<std::future<Status>> threads;
    threads.reserve(ranks_.size());
    for (std::size_t index = 0; index < ranks_.size(); ++index) {
      threads.push_back(std::async(std::launch::async, work, std::ref(ranks_[index]), index));
    }
    Status first;
    for (auto& thread : threads) first = first.and_then([&] { return thread.get(); });
    return first;
  }

  // How long each host took. They start together.
  template <class Work>
  Result<std::vector<double>> Timed(const Work& work) {
    if (const auto met = company_.Share(0); !met) return Fail(met.error());
    const auto began = std::chrono::steady_clock::now();
    return OnEach(work).and_then([&] {
      const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - began;
      return company_.Share(taken.count());
    });
  }

  Result<Timing> OneStep(std::optional<std::uint32_t> only_host, std::uint64_t part) {
    const Step step = next_++;
    const auto all_ranks = static_cast<std::uint32_t>(ranks_.size() * place_.hosts);
    const std::uint64_t bytes = part * (only_host ? ranks_.size() : all_ranks);
    const Declaration declaration = place_.StepOf(bytes, all_ranks);
    const std::size_t pieces = only_host.value_or(place_.host) == place_.host ? 1 : 0;
    const std::uint64_t first = only_host ? 0 : place_.host * ranks_.size();
    const auto box = [&](std::size_t index) { return Box{{(first + index) * part}, {part}}; };
    while (noise_.size() * sizeof noise_[0] < part) noise_.push_back(random_());
    for (PlayedRank& rank : ranks_) rank.got.assign(pieces * part, {});

    const auto puts = Timed([&](PlayedRank& rank, std::size_t index) {
      const Source piece{
          .array = kCheckArray, .box = box(index), .dtype = DType::kUint8, .data = noise_.data()};
      return rank.writer.Put(step, declaration, {&piece, pieces}, {.timeout = place_.patience});
    });
    if (!puts) return Fail(puts.error());
    const auto gets = Timed([&](PlayedRank& rank, std::size_t index) {
      const Target piece{
          .array = kCheckArray, .box = box(index), .dtype = DType::kUint8, .data = rank.got.data()};
      return rank.reader.Open(step, place_.patience).and_then([&](const OpenStep& open) {
        return open.Get({&piece, pieces}, place_.patience).and_then([&] {
          return open.Release(place_.patience);
        });
      });
    });
    if (!gets) return Fail(gets.error());
    for (const PlayedRank& rank : ranks_) {
      if (pieces == 1 && std::memcmp(rank.got.data(), noise_.data(), part) != 0) {
        return Fail(Code::kSystem, "other bytes came back than were put: test this host's memory");
      }
    }
    return Timing{bytes, std::ranges::max(*puts), std::ranges::max(*gets), *puts};
  }

  Company& company_;
  const CheckPlace& place_;
  std::vector<PlayedRank> ranks_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<std::uint64_t> noise_;
  Step next_ = 0;
};

Result<PlayedRank> Play(const CheckPlace& place, const ClientOptions& options, Rank rank) {
  const Result<Client> client = Client::Connect(options);
  if (!client) return Fail(client.error());
  auto writer = client->OpenWriter(place.traffic(), rank, {.run = place.run}, place.patience);
  if (!writer) return Fail(writer.error());
  return client->OpenReader(place.traffic(), kCheckGroup, rank).map([&](Reader reader) {
    return PlayedRank{std::move(*writer), std::move(reader), {}};
  });
}

}  // namespace

Result<Traffic> MeasureTraffic(Company& company, const ClientOptions& options,
                               std::uint32_t clients_per_host, std::uint64_t most_bytes) {
  const CheckPlace& place = company.place();
  std::vector<PlayedRank> ranks;
  for (std::uint32_t index = 0; index < clients_per_host; ++index) {
    Result<PlayedRank> rank = Play(place, options, place.host * clients_per_host + index);
    if (!rank) return Fail(rank.error());
    ranks.push_back(std::move(*rank));
  }
  Meter meter(company, std::move(ranks));
  const Result<Timing> tiny = meter.Measure({}, kTinyPart, 0);
  if (!tiny) return Fail(tiny.error());
  const Result<Timing> together = meter.Measure({}, kFirstPart, most_bytes);
  if (!together) return Fail(together.error());
  const std::vector<double>& seconds = together->hosts_put_seconds;
  const auto middling = std::ranges::find(seconds, MedianOf(seconds)) - seconds.begin();
  const std::uint64_t part = together->bytes / place.hosts / clients_per_host;
  const Result<Timing> alone =
      place.hosts == 1 ? together : meter.Measure(std::uint32_t(middling), part, most_bytes);
  if (!alone) return Fail(alone.error());
  return meter.Close().map([&] { return Traffic{*tiny, *together, *alone}; });
}

}  // namespace sluice::cli
