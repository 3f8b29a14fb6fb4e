#include "harness/workload.h"

#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "base/text.h"
#include "harness/fields.h"

namespace sluice::bench {
namespace {

constexpr std::uint64_t kMaxElements = std::uint64_t{1} << 44U;  // in one array
constexpr std::uint64_t kMaxHalo = 1024;
constexpr std::uint64_t kMaxScatteredRuns = std::uint64_t{1} << 24U;  // along one axis
constexpr std::size_t kMaxEvents = 1024;
constexpr double kMaxSkew = 16;
constexpr Timeout kLongestTime = 24h;

constexpr std::array<std::string_view, 8> kActionNames = {
    "delay_producer", "kill_producer", "plant_wrong_value", "hold_consumers",
    "kill_consumer",  "kill_node",     "pause_node",        "slow_node"};

Timeout ReadTime(const Field& field, Timeout least = 0ms) {
  return Timeout(field.Whole(least.count(), kLongestTime.count()));
}

Extents ReadExtents(const Field& field, std::uint64_t least, std::uint64_t most) {
  Extents extents;
  for (const Field& item : field.Items(0, kMaxAxes)) extents.push_back(item.Whole(least, most));
  return extents;
}

Extents ReadGrid(const Field& field) {
  Extents grid = ReadExtents(field, 1, kMaxRanks);
  if (Product(grid) <= kMaxRanks) return grid;
  field.Require(false, fmt::format("has more than {} ranks", kMaxRanks));
  return {};
}

DType ReadDType(const Field& field) {
  constexpr std::array<std::string_view, 5> kNames = {"uint8", "int32", "int64", "float32",
                                                      "float64"};
  constexpr std::array kTypes = {DType::kUint8, DType::kInt32, DType::kInt64, DType::kFloat32,
                                 DType::kFloat64};
  return kTypes.at(field.OneOf(kNames));
}

ClusterSize ReadCluster(Field field) {
  ClusterSize cluster;
  cluster.nodes = field.Member("nodes").Whole(3, kMaxNodes);
  cluster.memory = field.Member("memory").Quantity(ParseSize);
  if (auto flash = field.OptionalMember("flash")) cluster.flash = flash->Quantity(ParseSize);
  if (auto rate = field.OptionalMember("flash_rate")) {
    cluster.flash_bytes_per_s = rate->Quantity(ParseRate);
  }
  field.RefuseOtherMembers();
  return cluster;
}

// Reads the parts in an order in which each can be checked against those before it.
class Parser {
 public:
  Workload Read(Field top) && {
    workload_.name = top.Member("name").Text();
    if (auto seed = top.OptionalMember("seed")) workload_.seed = seed->Whole(0, UINT64_MAX);
    if (auto values = top.OptionalMember("values")) {
      workload_.values = static_cast<ValueKind>(values->OneOf(kValueKindNames));
    }
    workload_.steps = top.Member("steps").Whole(1, kMaxSteps);
    workload_.cluster = ReadCluster(top.Member("cluster"));
    for (Field& item : top.Member("arrays").Items(1, kMaxArrays)) ReadArray(item);
    ReadProducers(top.Member("producers"));
    for (Field& item : top.Member("consumers").Items(1, kMaxConsumerGroups)) ReadGroup(item);
    if (auto limit = top.OptionalMember("queue_limit")) {
      workload_.queue_limit = limit->Whole(0, kMaxSteps);
    }
    if (auto timeout = top.OptionalMember("fill_timeout_ms")) {
      workload_.fill_timeout = ReadTime(*timeout, 1ms);
    }
    if (auto events = top.OptionalMember("events"); events && !workload_.groups.empty()) {
      for (Field& item : events->Items(0, kMaxEvents)) ReadEvent(item);
    }
    std::ranges::stable_sort(workload_.events, {}, [](const Event& event) {
      return std::pair(event.step, event.during);
    });
    if (auto reuse = top.OptionalMember("reuse_memory")) {
      workload_.reuse_memory = reuse->Flag();
    }
    top.RefuseOtherMembers();
    return std::move(workload_);
  }

 private:
  void ReadArray(Field& field) {
    Array array;
    array.name = field.Member("name").Text();
    array.dtype = ReadDType(field.Member("dtype"));
    array.shape = ReadExtents(field.Member("shape"), 1, kMaxElements);
    field.Require(Product(array.shape) <= kMaxElements,
                  fmt::format("has more than {} elements", kMaxElements));
    if (auto every = field.OptionalMember("every")) array.every = every->Whole(1, kMaxSteps);
    if (auto narrow = field.OptionalMember("as_float32")) {
      array.as_float32 = narrow->Flag();
      narrow->Require(array.dtype == DType::kFloat64, "is only for float64");
    }
    if (auto bits = field.OptionalMember("keep_bits")) {
      bits->Require(MantissaBits(array.dtype) > 0, "is only for floats");
      array.keep_bits = bits->Whole(1, std::max(MantissaBits(array.stored()), 1U));
    }
    if (auto copies = field.OptionalMember("copies")) {
      const std::string stem = array.name;
      const std::uint64_t count = copies->Whole(1, kMaxArrays);
      for (std::uint64_t copy = 0; copy < count; ++copy) {
        array.name = fmt::format("{}_{}", stem, copy);
        if (!AddArray(field, array)) break;
      }
    } else {
      AddArray(field, array);
    }
    field.RefuseOtherMembers();
  }

  bool AddArray(const Field& field, const Array& array) {
    if (workload_.arrays.size() == kMaxArrays) {
      field.Require(false, fmt::format("makes more than {} arrays", kMaxArrays));
      return false;
    }
    if (!array_index_.emplace(array.name, workload_.arrays.size()).second) {
      field.Require(false, fmt::format("the name {} is used twice", Quoted(array.name)));
      return false;
    }
    workload_.arrays.push_back(array);
    return true;
  }

  void ReadProducers(Field field) {
    Producers& producers = workload_.producers;
    producers.grid = ReadGrid(field.Member("grid"));
    if (auto skew = field.OptionalMember("skew")) producers.skew = skew->Real(0, kMaxSkew);
    if (auto halo = field.OptionalMember("halo")) producers.halo = ReadExtents(*halo, 0, kMaxHalo);
    if (auto masked = field.OptionalMember("masked")) {
      producers.masked = masked->Real(0, 1);
      masked->Require(producers.Ranks() > 0, "leaves no producer");
    }
    if (auto scatter = field.OptionalMember("scatter")) ReadScatter(*scatter);
    if (auto boxes = field.OptionalMember("boxes")) producers.boxes = boxes->Flag();
    if (auto compute = field.OptionalMember("compute_ms")) producers.compute = ReadTime(*compute);
    if (auto timeout = field.OptionalMember("put_timeout_ms")) {
      producers.put_timeout = ReadTime(*timeout, 1ms);
    }
    if (auto lockstep = field.OptionalMember("lockstep")) producers.lockstep = lockstep->Flag();
    if (auto async = field.OptionalMember("async")) producers.async = async->Flag();
    field.RefuseOtherMembers();
  }

  void ReadScatter(const Field& field) {
    Producers& producers = workload_.producers;
    producers.scatter = field.Whole(1, INT32_MAX);
    for (const Array& array : workload_.arrays) {
      for (std::size_t axis = 0; axis < array.shape.size(); ++axis) {
        const bool cut = Along(producers.grid, axis, array.shape.size(), 1) > 1;
        if (!cut || array.shape[axis] / producers.scatter <= kMaxScatteredRuns) continue;
        field.Require(false, fmt::format("cuts {} into more than {} runs", Quoted(array.name),
                                         kMaxScatteredRuns));
      }
    }
  }

  void ReadGroup(Field& field) {
    Group group;
    group.name = field.Member("name").Text();
    field.Require(std::ranges::count(workload_.groups, group.name, &Group::name) == 0,
                  fmt::format("the name {} is used twice", Quoted(group.name)));
    group.grid = ReadGrid(field.Member("grid"));
    if (auto compute = field.OptionalMember("compute_ms")) group.compute = ReadTime(*compute);
    if (auto arrays = field.OptionalMember("arrays")) {
      group.arrays = ReadArrayNames(*arrays);
    } else {
      group.arrays.resize(workload_.arrays.size());
      std::iota(group.arrays.begin(), group.arrays.end(), 0);
    }
    if (auto region = field.OptionalMember("region")) group.region = ReadRegion(*region, group);
    if (auto whole = field.OptionalMember("whole")) group.whole = whole->Flag();
    field.RefuseOtherMembers();
    workload_.groups.push_back(std::move(group));
    field.Require(workload_.ConsumerRanks() <= kMaxRanks,
                  fmt::format("makes more than {} consumers", kMaxRanks));
  }

  std::vector<std::size_t> ReadArrayNames(const Field& field) const {
    std::vector<std::size_t> indices;
    for (const Field& item : field.Items(1, kMaxArrays)) {
      const auto found = array_index_.find(item.Text());
      if (found != array_index_.end()) {
        indices.push_back(found->second);
      } else {
        item.Require(false, fmt::format("there is no array {}", Quoted(item.Text())));
      }
    }
    return indices;
  }

  Box ReadRegion(Field& field, const Group& group) const {
    Box region{.start = ReadExtents(field.Member("start"), 0, kMaxElements),
               .count = ReadExtents(field.Member("count"), 1, kMaxElements)};
    field.Require(region.start.size() == region.count.size(),
                  "start and count must have as many axes");
    for (const std::size_t index : group.arrays) {
      const Array& array = workload_.arrays[index];
      const std::size_t axes = array.shape.size();
      for (std::size_t axis = 0; axis < axes; ++axis) {
        const std::uint64_t end =
            Along(region.start, axis, axes, 0) + Along(region.count, axis, axes, 0);
        if (end <= array.shape[axis]) continue;
        field.Require(false, fmt::format("ends at {}, but axis {} of {} has {} indices", end, axis,
                                         Quoted(array.name), array.shape[axis]));
      }
    }
    field.RefuseOtherMembers();
    return region;
  }

  void ReadEvent(Field& field) {
    Event event;
    event.step = field.Member("step").Whole(0, workload_.steps - 1);
    event.action = static_cast<Action>(field.Member("do").OneOf(kActionNames));
    if (event.HitsNode()) {
      ReadNodeEvent(field, event);
    } else if (event.HitsProducer()) {
      ReadProducerEvent(field, event);
    } else {
      ReadConsumerEvent(field, event);
    }
    if (auto during = field.OptionalMember("during")) {
      during->Require(event.HitsNode() || event.KillsRank(), "is only for a kill or a pause");
      constexpr std::array<std::string_view, 2> kPhases = {"put", "get"};
      event.during = during->OneOf(kPhases) == 0 ? Moment::kPut : Moment::kGet;
      const Moment own_phase = event.HitsProducer() ? Moment::kPut : Moment::kGet;
      during->Require(event.HitsNode() || event.during == own_phase,
                      event.HitsProducer() ? "a producer has no get" : "a consumer has no put");
    }
    field.RefuseOtherMembers();
    workload_.events.push_back(event);
  }

  void ReadNodeEvent(Field& field, Event& event) const {
    const Field node = field.Member("node");
    if (node.IsText()) {
      node.Require(node.Text() == "leader", "must be a node's number or \"leader\"");
    } else {
      event.node = static_cast<NodeId>(node.Whole(0, workload_.cluster.nodes - 1));
    }
    if (event.action == Action::kSlowNode) {
      event.pause = ReadTime(field.Member("pause_ms"), 1ms);
      event.run = ReadTime(field.Member("run_ms"), 1ms);
    }
    if (event.action != Action::kKillNode) {
      event.length = ReadTime(field.Member("ms"));
      return;
    }
    if (auto wipe = field.OptionalMember("wipe")) event.wipe = wipe->Flag();
    if (auto after = field.OptionalMember("restart_after_ms")) event.length = ReadTime(*after);
  }

  void ReadProducerEvent(Field& field, Event& event) const {
    const std::uint32_t ranks = std::max(workload_.producers.Ranks(), 1U);
    event.rank = field.Member("rank").Whole(0, ranks - 1);
    if (event.action == Action::kDelayProducer) event.length = ReadTime(field.Member("ms"));
    if (event.action != Action::kKillProducer) return;
    if (auto after = field.OptionalMember("restart_after_ms")) event.length = ReadTime(*after);
    field.Require(event.length || ranks > 1, "the only producer needs restart_after_ms");
  }

  void ReadConsumerEvent(Field& field, Event& event) const {
    std::vector<std::string_view> names;
    for (const Group& group : workload_.groups) names.push_back(group.name);
    event.group = field.Member("group").OneOf(names);
    if (event.action == Action::kKillConsumer) {
      event.rank = field.Member("rank").Whole(0, workload_.groups[event.group].Ranks() - 1);
      event.length = ReadTime(field.Member("restart_after_ms"));
      return;
    }
    const Field steps = field.Member("steps");
    event.held_steps = steps.Whole(0, kMaxSteps);
    const std::uint32_t window = workload_.producers.lockstep ? 1 : workload_.queue_limit;
    steps.Require(window == 0 || event.held_steps < window,
                  "lockstep or queue_limit keeps the producers from getting that far ahead");
  }

  Workload workload_;
  std::map<std::string, std::size_t> array_index_;
};

}  // namespace

std::uint64_t Product(std::span<const std::uint64_t> extents) {
  std::uint64_t product = 1;
  for (const std::uint64_t extent : extents) {
    if (__builtin_mul_overflow(product, extent, &product)) product = UINT64_MAX;
  }
  return product;
}

std::uint32_t Producers::Ranks() const {
  const std::uint64_t blocks = Product(grid);
  return static_cast<std::uint32_t>(blocks - std::llround(masked * static_cast<double>(blocks)));
}

std::uint32_t Workload::ConsumerRanks() const {
  std::uint32_t ranks = 0;
  for (const Group& group : groups) ranks += group.Ranks();
  return ranks;
}

std::string_view ActionName(Action action) {
  return kActionNames.at(static_cast<std::size_t>(action));
}

Digest Fingerprint(const Workload& workload) {
  // A field that is added to either struct stops these from compiling.
  const auto& [name, seed, steps, cluster, arrays, producers, groups, queue_limit, fill_timeout,
               events, values, reuse_memory] = workload;
  const auto& [grid, skew, halo, masked, scatter, boxes, compute, put_timeout, barrier, lockstep,
               async] = producers;
  const auto encode = [](const auto&... fields) { return std::vector{Encode(fields)...}; };
  return DigestOf(Encode(encode(seed, steps, arrays, groups, queue_limit, fill_timeout, events,
                                values, reuse_memory, grid, std::bit_cast<std::uint64_t>(skew),
                                halo, std::bit_cast<std::uint64_t>(masked), scatter, boxes, compute,
                                put_timeout, barrier, lockstep, async)));
}

Result<Workload> ParseWorkload(std::string_view text) {
  if (text.size() > kMaxWorkloadBytes) {
    return Fail(Code::kInvalidArgument, "a workload has at most {}", FormatSize(kMaxWorkloadBytes));
  }
  nlohmann::json document;
  try {
    document = nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    const std::string_view cause = error.what();
    return Fail(Code::kInvalidArgument, "not JSON: {}", Quoted(cause.substr(cause.find(' ') + 1)));
  }
  std::optional<std::string> problem;
  Workload workload = Parser().Read(Field(document, "", problem));
  if (problem) return Fail(Code::kInvalidArgument, "{}", *problem);
  return workload;
}

}  // namespace sluice::bench
