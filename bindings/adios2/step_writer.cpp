#include "step_writer.h"

#include <ranges>
#include <thread>

#include "base/codec.h"
#include "base/text.h"
#include "extremes.h"
#include "geometry/strided.h"

namespace sluice::adios {
namespace {

// A node without a quorum may know nothing of steps that the cluster holds.
Result<ClusterStatus> CurrentStatus(const Client& client, Timeout patience) {
  const Instant deadline = std::chrono::steady_clock::now() + patience;
  for (;;) {
    Result<ClusterStatus> status = client.GetStatus();
    if (!status || status->has_quorum) return status;
    if (std::chrono::steady_clock::now() >= deadline) {
      return Fail(Code::kUnavailable, "the cluster has no quorum: {}", status->awaiting);
    }
    std::this_thread::sleep_for(kPollPeriod);
  }
}

// Rank 0 makes way for the new run, and all learn how that went.
Writer Open(const Client& client, const std::string& stream, const Ranks& ranks,
            const Settings& settings) {
  const auto make_way = [&](const ClusterStatus& status) -> Status {
    if (!settings.first_step &&
        std::ranges::count(status.buffers, stream, &BufferStatus::stream) > 0) {
      return Fail(Code::kConflict,
                  "stream {} has steps of an earlier run that are not read yet; read them, or set "
                  "the parameter FirstStep to discard them from that step on",
                  Quoted(stream));
    }
    return client.Rewind(stream, settings.first_step.value_or(0));
  };
  const Status ready = ranks.rank() == 0
                           ? CurrentStatus(client, settings.open_timeout).and_then(make_way)
                           : Status();
  const auto trouble =
      Must(Decode<std::string>(ranks.Broadcast(Encode(ready ? "" : ready.error().message))));
  if (!trouble.empty()) throw std::runtime_error("sluice: " + trouble);
  return Must(client.OpenWriter(stream, ranks.rank()));
}

template <class Item>
std::map<std::string, std::size_t> PlacesOf(const std::vector<Item>& items) {
  std::map<std::string, std::size_t> places;
  for (const Item& item : items) places.emplace(item.name, places.size());
  return places;
}

// Strings may differ in length, since only one of them is kept.
bool Agrees(const Variable& one, const Variable& other) {
  return one == other || (one.IsString() && other.IsString());
}

Source BytesAt(std::string_view array, std::uint64_t start, const Bytes& bytes) {
  return {std::string(array), {{start}, {bytes.size()}}, DType::kUint8, bytes.data()};
}

void Pack(const Variable& variable, auto& block) {
  if (!block.copy.empty() || ElementsIn(block.box.count) == 0) return;
  const std::size_t element_bytes = SizeOf(DTypeFor(variable.type));
  const auto pattern = geometry::Strided::Of(block.box.count, block.strides, element_bytes);
  block.copy.resize(pattern.bytes());
  geometry::Gather(block.data, pattern, 0, block.copy);
  block.data = block.copy.data();
  block.strides = MemoryOf(block.box.count, {}, element_bytes).strides;
}

}  // namespace

StepWriter::StepWriter(const Client& client, const std::string& stream, Ranks ranks,
                       Settings settings)
    : ranks_(ranks),
      settings_(std::move(settings)),
      writer_(Open(client, stream, ranks_, settings_)),
      step_(settings_.first_step.value_or(0)) {}

void StepWriter::BeginStep() {
  if (std::exchange(in_step_, true)) Refuse("BeginStep was called inside a step");
}

void StepWriter::Put(Variable variable, Box box, const Box& larger_memory, const void* data,
                     bool copy) {
  in_step_ = true;
  const Memory memory = MemoryOf(box.count, larger_memory, SizeOf(DTypeFor(variable.type)));
  Written& written = written_.try_emplace(variable.name, Written{variable}).first->second;
  // As in a file, the last shape counts, and the last put of a box.
  written.variable = std::move(variable);
  if (!written.variable.IsLocal()) {
    std::erase_if(written.blocks, [&](const Held& earlier) {
      return earlier.box == box || written.variable.kind == Kind::kGlobalValue;
    });
  }
  Held& block = written.blocks.emplace_back(
      Held{std::move(box), static_cast<const std::byte*>(data) + memory.offset, memory.strides});
  if (copy || (written.variable.IsLocal() && !larger_memory.count.empty())) {
    Pack(written.variable, block);
  }
}

void StepWriter::CopyBorrowed() {
  for (auto& [variable, blocks] : std::views::values(written_)) {
    for (Held& block : blocks) Pack(variable, block);
  }
}

void StepWriter::EndStep(std::vector<Attribute> attributes) {
  if (!std::exchange(in_step_, false)) Refuse("EndStep was called outside a step");
  Header header{{.variables = {}, .attributes = std::move(attributes)}, {}};
  for (const Written& written : std::views::values(written_)) {
    header.catalog.variables.push_back(written.variable);
  }
  header.catalog = Agree(std::move(header.catalog));
  header.extremes = Survey(header.catalog);
  const Bytes header_bytes = Encode(header);
  const Bytes blocks_bytes = DescribeBlocks(header.catalog);

  std::vector<std::uint64_t> elements;
  for (const Variable& variable : header.catalog.variables) {
    elements.push_back(0);
    for (const Held& block : BlocksOf(variable)) elements.back() += ElementsIn(block.box.count);
  }
  elements.push_back(blocks_bytes.size());
  const std::vector<std::uint64_t> all = ranks_.Sum(elements);
  std::vector<std::uint64_t> before = ranks_.SumOfLowerRanks(elements);

  Declaration declaration{
      .arrays = {{std::string(kHeaderArray), DType::kUint8, {header_bytes.size()}},
                 {std::string(kBlocksArray), DType::kUint8, {all.back()}}},
      .participants = ranks_.size(),
      .consumers = {},
      .expected_bytes = header_bytes.size() + all.back(),
      .queue_limit = settings_.queue_limit};
  for (const std::string& group : settings_.groups) declaration.consumers.push_back({group});
  std::vector<Source> pieces = {BytesAt(kBlocksArray, before.back(), blocks_bytes)};
  if (ranks_.rank() == 0) pieces.push_back(BytesAt(kHeaderArray, 0, header_bytes));

  for (std::size_t index = 0; const Variable& variable : header.catalog.variables) {
    const DType dtype = DTypeFor(variable.type);
    declaration.arrays.push_back({variable.name, dtype,
                                  variable.IsLocal() ? Dims{all[index]} : variable.shape,
                                  FillBytes(SizeOf(dtype))});
    *declaration.expected_bytes += all[index] * SizeOf(dtype);
    for (const Held& block : BlocksOf(variable)) {
      const std::uint64_t count = ElementsIn(block.box.count);
      if (count == 0) continue;
      pieces.push_back(variable.IsLocal()
                           ? Source{variable.name, {{before[index]}, {count}}, dtype, block.data}
                           : Source{variable.name, block.box, dtype, block.data, block.strides});
      before[index] += count;
    }
    ++index;
  }
  const auto written = std::exchange(written_, {});
  Must(writer_.Put(step_, declaration, pieces, {.timeout = kForever}));
  ++step_;
}

void StepWriter::Close() { Must(writer_.Close()); }

// Ranks mostly have the same, so the others send only what rank 0 lacks.
Catalog StepWriter::Agree(Catalog mine) const {
  if (ranks_.size() == 1) return mine;
  auto all = Must(Decode<Catalog>(ranks_.Broadcast(ranks_.rank() == 0 ? Encode(mine) : Bytes())));
  auto variables = PlacesOf(all.variables);
  auto attributes = PlacesOf(all.attributes);
  std::erase_if(mine.variables, [&](const Variable& variable) {
    const auto known = variables.find(variable.name);
    return known != variables.end() && Agrees(variable, all.variables[known->second]);
  });
  std::erase_if(mine.attributes,
                [&](const Attribute& one) { return attributes.contains(one.name); });

  const bool adds = !mine.variables.empty() || !mine.attributes.empty();
  for (const Bytes& bytes : ranks_.AllGather(adds ? Encode(mine) : Bytes())) {
    if (bytes.empty()) continue;
    auto more = Must(Decode<Catalog>(bytes));
    for (Variable& variable : more.variables) {
      const auto [known, is_new] = variables.try_emplace(variable.name, variables.size());
      if (is_new) {
        all.variables.push_back(std::move(variable));
      } else if (!Agrees(variable, all.variables[known->second])) {
        Refuse("ranks disagree on the type or shape of variable {}", Quoted(variable.name));
      }
    }
    for (Attribute& attribute : more.attributes) {
      if (attributes.try_emplace(attribute.name).second)
        all.attributes.push_back(std::move(attribute));
    }
  }
  return all;
}

std::vector<Extremes> StepWriter::Survey(const Catalog& catalog) {
  const auto is_whole = [](const Variable& variable, const Held& block) {
    return !variable.IsLocal() && (variable.IsString() || block.box.count == variable.shape);
  };
  // For each variable: the lowest rank that puts it whole, and its range.
  constexpr std::size_t kEach = 3;
  std::vector<long double> least;
  for (const Variable& variable : catalog.variables) {
    long double owner = kInfinity;
    Range range(kInfinity, kInfinity);
    for (Held& block : BlocksOf(variable)) {
      if (is_whole(variable, block)) owner = ranks_.rank();
      const bool is_array =
          variable.kind == Kind::kGlobalArray || variable.kind == Kind::kLocalArray;
      if ((is_array && !settings_.extremes) || ElementsIn(block.box.count) == 0) continue;
      const Range own = RangeOf(
          variable.type, block.data,
          geometry::Strided::Of(block.box.count, block.strides, SizeOf(DTypeFor(variable.type))));
      block.extremes = ExtremesOf(variable.type, own);
      Widen(range, own);
    }
    least.insert(least.end(), {owner, range.first, range.second});
  }
  least = ranks_.Least(std::move(least));

  std::vector<Extremes> extremes;
  for (const Variable& variable : catalog.variables) {
    const auto found = std::span(least).subspan(kEach * extremes.size());
    if (found[0] != ranks_.rank()) {
      std::erase_if(BlocksOf(variable),
                    [&](const Held& block) { return is_whole(variable, block); });
    }
    extremes.push_back(ExtremesOf(variable.type, {found[1], found[2]}));
  }
  return extremes;
}

Bytes StepWriter::DescribeBlocks(const Catalog& catalog) {
  std::vector<Block> blocks;
  for (std::uint32_t index = 0; index < catalog.variables.size(); ++index) {
    for (const Held& held : BlocksOf(catalog.variables[index])) {
      blocks.push_back({index, held.box, held.extremes});
    }
  }
  Bytes bytes = Encode(blocks);
  const auto length = std::bit_cast<std::array<std::byte, 8>>(std::uint64_t{bytes.size()});
  bytes.insert(bytes.begin(), length.begin(), length.end());
  return bytes;
}

}  // namespace sluice::adios
