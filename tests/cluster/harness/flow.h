// A stream whose every value is known, and the ranks that write and read it.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/basics.h"
#include "sluice/client.h"
#include "support/cluster_test.h"

namespace sluice::test {

inline constexpr Timeout kNever = std::chrono::hours(1);
inline constexpr const char* kArray = "values";
inline constexpr const char* kGroup = "analysis";

// A step is one run of numbers, which producers and consumers each share out evenly.
struct FlowSpec {
  std::string stream = "ocean";
  std::uint64_t bytes = kMiB;  // a step
  std::uint32_t producers = 1;
  std::uint32_t consumers = 1;
  Timeout fill_timeout = kNever;
  std::uint32_t queue_limit = 0;
  std::uint64_t attempt = 0;  // Each has other values.
  // If set, the numbers form rows of this length. Producers share out rows, and consumers columns.
  std::uint64_t columns = 0;

  [[nodiscard]] Declaration declaration() const;
};

// One rank's share of a step.
class Slice {
 public:
  Slice(const FlowSpec& spec, Step step, Rank rank, std::uint32_t ranks);

  [[nodiscard]] static Slice Produced(const FlowSpec& spec, Step step, Rank producer);
  [[nodiscard]] std::vector<Source> Sources() const;
  [[nodiscard]] std::vector<Target> Targets();
  // Whether it holds what the producers put.
  [[nodiscard]] Status Verify() const;
  void Scribble();

 private:
  Slice(const FlowSpec& spec, Step step, Box box);
  // In the whole array.
  [[nodiscard]] std::uint64_t PositionOf(std::size_t index) const;
  [[nodiscard]] std::uint64_t ValueAt(std::size_t index) const;

  std::uint64_t seed_;
  std::uint64_t columns_;
  Box box_;
  std::vector<std::uint64_t> values_;
};

// Thread-safe. Ranks attach when first used, so the others may be child processes.
class Flow {
 public:
  Flow(Client client, FlowSpec spec) : client_(std::move(client)), spec_(std::move(spec)) {}

  [[nodiscard]] const FlowSpec& spec() const { return spec_; }
  [[nodiscard]] const std::string& stream() const { return spec_.stream; }
  [[nodiscard]] const Client& client() const { return client_; }
  const Writer& writer(Rank producer = 0);
  const Reader& reader(Rank consumer = 0);

  [[nodiscard]] Status Declare(Step step) const;
  [[nodiscard]] Status Put(Step step, Rank producer, Timeout timeout = kPatience);
  // Gets a consumer's share and checks every value.
  [[nodiscard]] Status Get(const OpenStep& open, Rank consumer = 0,
                           Timeout timeout = kPatience) const;

  // Every rank does these, to one step or to the steps [first, end).
  [[nodiscard]] Status Produce(Step step) { return Produce(step, step + 1); }
  [[nodiscard]] Status Produce(Step first, Step end);
  [[nodiscard]] Status Read(Step step) { return Read(step, step + 1); }
  [[nodiscard]] Status Read(Step first, Step end);  // Gets, and leaves the steps unreleased.
  [[nodiscard]] Status Consume(Step step) { return Consume(step, step + 1); }
  [[nodiscard]] Status Consume(Step first, Step end);  // Gets and releases.
  [[nodiscard]] Status Close();

 private:
  using Ending = Status (OpenStep::*)(Timeout) const;
  [[nodiscard]] Status GetThen(Step first, Step end, Ending ending);

  Client client_;
  FlowSpec spec_;
  std::mutex mutex_;
  std::map<Rank, Writer> writers_;
  std::map<Rank, Reader> readers_;
};

}  // namespace sluice::test
