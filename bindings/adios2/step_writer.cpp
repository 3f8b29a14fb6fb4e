#include "step_writer.h"

#include <ranges>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "extremes.h"
#include "geometry/strided.h"
#include "held_streams.h"
#include "precision.h"
#include "protocol/declaration.h"
#include "protocol/stream_commands.h"

namespace sluice::adios {
namespace {

Settings CheckedForWriter(Settings settings) {
  if (!settings.stream_end) {
    Refuse(
        "a writer needs the parameter EndOfStream. With Exit, the stream ends when the program "
        "does, so an Append may follow a Close. With Close, readers end at every Close");
  }
  // Programs that read as one group would each get only some steps.
  if (!settings.subscription && settings.reader_programs > settings.groups.size()) {
    Refuse(
        "RendezvousReaderCount is {}, but Group names only {} of those programs; give each reader "
        "a Group of its own, and list them all in the writer's",
        settings.reader_programs, settings.groups.size());
  }
  return settings;
}

Patience Connect(Run run, const Ranks& ranks, const Settings& settings) {
  const Result<Client> client =
      Client::Connect({settings.cluster_file, settings.open_timeout, {}, run.attempt});
  MustAll(ranks, client);
  return {*client, settings.open_timeout};
}

// It fails if another run has begun since, and returns only once all ranks have opened.
Writer Open(const std::string& stream, const Run& run, const Ranks& ranks,
            const Patience& patience) {
  // Steps are counted from 0, and FirstStep only says where a restart goes on.
  const WriterOptions options{fmt::format("adios2-{:016x}", run.key), 0};
  const Result<Writer> writer = patience.client.OpenWriter(
      stream, ranks.rank(), options, std::max(patience.for_cluster, kLeastPatience));
  MustAll(ranks, writer);
  return *writer;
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

bool IsWhole(const Variable& variable, const Box& box) {
  return !variable.IsLocal() &&
         (variable.IsString() || (box.count == variable.shape && ElementsIn(box.count) > 0));
}

// `elements` are those that all ranks have put.
Dims StoredShape(const Variable& variable, std::uint64_t elements, const Ranks& ranks) {
  if (variable.kind == Kind::kLocalValue) return {ranks.size()};
  return variable.IsLocal() ? Dims{elements} : variable.shape;
}

Source BytesAt(std::string_view array, std::uint64_t start, const Bytes& bytes) {
  return {std::string(array), {{start}, {bytes.size()}}, DType::kUint8, bytes.data()};
}

geometry::Strided PatternOf(const Variable& variable, const auto& block) {
  return geometry::Strided::Of(block.box.count, block.strides, SizeOf(DTypeFor(variable.type)));
}

}  // namespace

StepWriter::StepWriter(std::string stream, bool appends, Ranks ranks, Settings settings)
    : stream_(std::move(stream)),
      ranks_(ranks),
      settings_(CheckedForWriter(std::move(settings))),
      run_(BeginRun(stream_, appends, ranks_, settings_)),
      patience_(Connect(run_, ranks_, settings_)),
      writer_(Open(stream_, run_, ranks_, patience_)) {
  HandOverHeldStream(stream_, settings_, ranks_.rank());
  try {
    MustAll(ranks_, CheckNoReaderHasLeft(stream_, run_, ranks_, settings_));
    ResumeLateMarks();
  } catch (...) {
    std::ignore = writer_.Detach(std::max(patience_.for_cluster, kLeastPatience));
    ranks_.Barrier();  // The exception may end the job.
    throw;
  }
  for (const std::string& name : ExemptionsOf(settings_)) exemptions_[name] = false;
}

void StepWriter::BeginStep() {
  CheckNotTorn();
  if (in_step()) Refuse("BeginStep was called inside a step");
  began_ = true;
}

void StepWriter::Put(Variable variable, Box box, const Box& larger_memory, const void* data,
                     bool copy) {
  CheckNotTorn();
  // The block is copied before any declaration is checked.
  if (box.count.size() > kMaxAxes) {
    Refuse("variable {} has more than {} axes", Quoted(variable.name), kMaxAxes);
  }
  const Memory memory = MemoryOf(box.count, larger_memory, SizeOf(DTypeFor(variable.type)));
  Held block{std::move(box), static_cast<const std::byte*>(data) + memory.offset, memory.strides};
  if (copy || (variable.IsLocal() && !larger_memory.count.empty())) Keep(variable, block);
  Written& written = written_.try_emplace(variable.name, Written{variable}).first->second;
  written.variable = std::move(variable);
  // As in a file, the last put of a value or a box counts.
  if (!written.variable.IsArray()) written.blocks.clear();
  if (written.variable.kind == Kind::kGlobalArray) {
    for (Held& earlier : written.blocks) earlier.sent = earlier.sent && earlier.box != block.box;
  }
  written.blocks.push_back(std::move(block));
}

void StepWriter::CopyBorrowed() {
  for (auto& [variable, blocks] : std::views::values(written_)) {
    for (Held& block : blocks) Keep(variable, block);
  }
}

void StepWriter::Keep(const Variable& variable, Held& block) {
  constexpr std::uint64_t kLeastPackedBytes = 64 * kKiB;
  if (!block.copy.empty() || block.packed || ElementsIn(block.box.count) == 0) return;
  const DType dtype = DTypeFor(variable.type);
  const geometry::Strided pattern = PatternOf(variable, block);
  if (variable.IsArray() && !variable.IsLongDouble() && pattern.bytes() >= kLeastPackedBytes &&
      client::PackedPieces::Suit(writer_)) {
    const void* name = Must(packed_.Add({{}, block.box, dtype, block.data, block.strides}));
    block.packed = settings_.extremes ? RangeOf(variable.type, block.data, pattern) : Range();
    block.data = static_cast<const std::byte*>(name);
  } else {
    block.copy = ValuesOf(variable, block);
    block.data = block.copy.data();
  }
  block.strides.clear();
}

Bytes StepWriter::ValuesOf(const Variable& variable, const Held& block) const {
  if (block.packed) return packed_.Unpack(block.data);
  const geometry::Strided pattern = PatternOf(variable, block);
  Bytes values(pattern.bytes());
  geometry::Gather(block.data, pattern, 0, values);
  return values;
}

void StepWriter::Reshape(const std::function<Dims(const Variable&)>& shape_of) {
  for (auto& [variable, blocks] : std::views::values(written_)) {
    if (variable.kind == Kind::kGlobalArray) variable.shape = shape_of(variable);
  }
}

void StepWriter::NoteVariables(const std::function<bool(const std::string&)>& is_defined) {
  for (auto& [name, defined] : exemptions_) defined = defined || is_defined(name);
}

void StepWriter::EndStep(std::vector<Attribute> attributes) {
  CheckNotTorn();
  if (!in_step()) Refuse("EndStep was called outside a step");
  began_ = false;
  try {
    Send(std::move(attributes));
  } catch (...) {
    written_.clear();
    packed_.Clear();
    run_.torn = true;
    RememberRun(stream_, settings_, run_);
    throw;
  }
  written_.clear();
  packed_.Clear();
  has_sent_ = true;
  may_be_partial_ = false;
  ++run_.step;
  RememberRun(stream_, settings_, run_);
}

void StepWriter::Close(const std::vector<Attribute>& attributes, bool has_variables) {
  if (run_.torn) return;
  may_be_partial_ = true;
  skips_end_ = began_;
  if (began_) EndStep(attributes);
  const std::vector<std::uint64_t> any =
      ranks_.Sum({written_.size(), attributes.size(), has_variables ? 1U : 0U});
  began_ = any[0] > 0 || (!has_sent_ && any[1] > 0 && any[2] == 0);
  if (began_) EndStep(attributes);
  if (run_.step == settings_.first_step.value_or(0) && any[1] > 0) LeaveAttributes(attributes);
  if (settings_.stream_end == StreamEnd::kExit) {
    return HoldStream(stream_, settings_, ranks_.rank(), patience_.client, writer_,
                      !run_.job_has_opened);
  }
  Must(Patiently(patience_, [&](Timeout each) { return writer_.Close(each); }));
}

void StepWriter::LeaveAttributes(const std::vector<Attribute>& attributes) {
  std::map<std::string, Attribute> last;
  for (const Attribute& one : Agree({{}, attributes}).attributes) last[one.name] = one;
  Catalog all;
  std::ranges::copy(std::views::values(last), std::back_inserter(all.attributes));
  Bytes note = Encode(all);
  if (note.size() > core::Mark::kMaxPartingBytes) note.clear();
  Status left;
  if (ranks_.rank() == 0) {
    left = client::ArchiveCalls(patience_.client)
               .Mark(stream_, {{}, note}, std::max(patience_.for_cluster, kLeastPatience));
  }
  // Otherwise another run has begun, which discards this one's.
  MustAll(ranks_, left || IsRetryable(left.error().code) ? left : Status());
}

void StepWriter::CheckNotTorn() const {
  if (!run_.torn) return;
  Refuse(
      "step {} could not be put, so this engine takes no more; close it, and open the stream with "
      "Append to put that step again",
      run_.step);
}

void StepWriter::Send(std::vector<Attribute> attributes) {
  // As with BP5, only the attributes that a rank has set since its last step count.
  std::erase_if(attributes, [&](const Attribute& attribute) {
    const auto last = own_attributes_.find(attribute.name);
    return last != own_attributes_.end() && last->second == attribute;
  });
  Catalog mine{.variables = {}, .attributes = attributes};
  for (const Written& written : std::views::values(written_)) {
    mine.variables.push_back(written.variable);
  }
  Header header{Agree(std::move(mine)), {}};
  for (const Attribute& one : attributes) own_attributes_[one.name] = one;
  for (const Attribute& one : std::exchange(header.catalog.attributes, {})) {
    attributes_[one.name] = one;
  }
  std::ranges::copy(std::views::values(attributes_), std::back_inserter(header.catalog.attributes));
  header.extremes = Survey(header.catalog);
  const Bytes header_bytes = Encode(header);
  const Bytes blocks_bytes = DescribeBlocks(header.catalog);

  std::vector<std::uint64_t> elements;
  for (const Variable& variable : header.catalog.variables) {
    elements.push_back(0);
    for (const Held& block : BlocksOf(variable)) {
      if (block.sent) elements.back() += ElementsIn(block.box.count);
    }
  }
  elements.push_back(blocks_bytes.size());
  const std::vector<std::uint64_t> all = ranks_.Sum(elements);
  std::vector<std::uint64_t> before = ranks_.SumOfLowerRanks(elements);
  CheckNoneIsLeftOut(header.catalog);
  CheckNoNewHoles(header.catalog, all);
  CheckExemptions(header.catalog);
  CheckNoLateMarks(header);

  Declaration declaration{
      .arrays = {{std::string(kHeaderArray), DType::kUint8, {header_bytes.size()}},
                 {std::string(kBlocksArray), DType::kUint8, {all.back()}}},
      .participants = ranks_.size(),
      .consumers = {},
      .expected_bytes = header_bytes.size() + all.back(),
      .queue_limit = settings_.queue_limit,
      .open_steps = settings_.open_steps};
  declaration.arrays.front().attributes = {sluice::Attribute::Of("opening", run_.opening),
                                           OriginOf(stream_)};
  // Only a local array has no meaning without its blocks, which an archive must then keep.
  if (std::ranges::count(header.catalog.variables, Kind::kLocalArray, &Variable::kind) == 0) {
    declaration.arrays.back().attributes = {sluice::Attribute::Of("dispensable", 1)};
  }
  for (const std::string& group : settings_.groups) declaration.consumers.push_back({group});
  if (settings_.subscription) declaration.consumers.clear();
  std::vector<Source> pieces = {BytesAt(kBlocksArray, before.back(), blocks_bytes)};
  if (ranks_.rank() == 0) pieces.push_back(BytesAt(kHeaderArray, 0, header_bytes));

  for (std::size_t index = 0; const Variable& variable : header.catalog.variables) {
    const DType dtype = DTypeFor(variable.type);
    ArraySpec& array =
        declaration.arrays.emplace_back(ArrayFor(variable, header.catalog, settings_));
    array.shape = StoredShape(variable, all[index], ranks_);
    if (variable.IsLongDouble()) array.shape.push_back(sizeof(long double));
    if (variable.kind == Kind::kLocalValue) before[index] = ranks_.rank();
    *declaration.expected_bytes +=
        all[index] * SizeOf(variable.IsLongDouble() ? dtype : array.dtype);
    for (const Held& block : BlocksOf(variable)) {
      const std::uint64_t count = ElementsIn(block.box.count);
      if (count == 0 || !block.sent) continue;
      pieces.push_back(FittedTo(
          array, variable.IsLocal()
                     ? Source{variable.name, {{before[index]}, {count}}, dtype, block.data}
                     : Source{variable.name, block.box, dtype, block.data, block.strides}));
      before[index] += count;
    }
    ++index;
  }
  const Status put = Patiently(patience_, [&](Timeout each) {
    return packed_.Put(writer_, run_.step, declaration, pieces, {.timeout = each});
  });
  try {
    MustAll(ranks_, put);
  } catch (...) {
    run_.sent = core::DigestOfDeclaration(declaration);
    throw;
  }
}

// Holes may pass for zeros. Those that the variable had before are the model's own, such as land.
void StepWriter::CheckNoNewHoles(const Catalog& catalog, std::span<const std::uint64_t> elements) {
  const bool is_in_doubt = ranks_.Sum({may_be_partial_ ? 1U : 0U}).front() > 0;
  auto& usual = HabitsOfRun(run_).holes;
  std::map<std::string, std::uint64_t> now;
  const auto check = [&] {
    for (auto put = elements.begin(); const Variable& variable : catalog.variables) {
      const std::uint64_t whole = ElementsIn(StoredShape(variable, *put, ranks_));
      const std::uint64_t holes = now[variable.name] = whole - std::min(whole, *put++);
      const auto before = usual.find(variable.name);
      if (!is_in_doubt || holes <= (before == usual.end() ? 0 : before->second)) continue;
      Refuse(
          "step {} is not published: {} of the {} elements of variable {} were not put, and a Put "
          "has failed or Close came before EndStep. If the step is meant so, call BeginStep and "
          "EndStep on every rank",
          run_.step, holes, whole, Quoted(variable.name));
    }
  };
  is_in_doubt ? Together(ranks_, check) : check();
  for (const auto& [name, holes] : now) usual[name] = holes;
}

// A program that fails between two arrays has put some of the usual ones, and nothing else.
void StepWriter::CheckNoneIsLeftOut(const Catalog& catalog) {
  const bool skips_end = ranks_.Sum({skips_end_ ? 1U : 0U}).front() > 0;
  std::optional<std::set<std::string>>& usual = HabitsOfRun(run_).constant;
  std::set<std::string> now;
  for (const Variable& variable : catalog.variables) now.insert(variable.name);
  if (!usual) usual = now;
  const auto is_left_out = [&](const std::string& name) { return !now.contains(name); };
  if (!skips_end) return void(std::erase_if(*usual, is_left_out));
  Together(ranks_, [&] {
    const auto lacking = std::ranges::find_if(*usual, is_left_out);
    if (lacking == usual->end() || now.empty() || !std::ranges::includes(*usual, now)) return;
    Refuse(
        "step {} is not published: variable {} was in every earlier step but not in this, and "
        "Close "
        "came before EndStep. If the step is meant so, call EndStep on every rank",
        run_.step, Quoted(*lacking));
  });
  usual->clear();
}

void StepWriter::CheckExemptions(const Catalog& catalog) {
  if (exemptions_.empty()) return;
  const auto rounded = std::ranges::find_if(catalog.variables, [&](const Variable& variable) {
    return !settings_.keep_bits.contains(variable.name) &&
           ArrayFor(variable, catalog, settings_).keep_bits > 0;
  });
  if (rounded == catalog.variables.end()) return;
  const auto own = std::views::values(exemptions_);
  const std::vector<std::uint64_t> ranks = ranks_.Sum({own.begin(), own.end()});
  for (auto defining = ranks.begin(); const std::string& name : std::views::keys(exemptions_)) {
    if (*defining++ > 0) continue;
    Refuse(
        "the parameter KeepBits exempts {}, but no such variable is defined, and {} would be "
        "rounded. Correct the name, define that variable before this step ends, or name only the "
        "variables that are to be rounded",
        Quoted(name), Quoted(rounded->name));
  }
  exemptions_.clear();
}

void StepWriter::ResumeLateMarks() {
  Result<Bytes> stored;
  if (ranks_.rank() == 0 && run_.step > 0) {
    stored = Patiently(patience_, [&](Timeout each) {
               return client::ArchiveCalls(patience_.client).Read({stream_, run_.step}, each);
             }).map([](wire::StreamImage image) { return std::move(image.lasting_note); });
  }
  MustAll(ranks_, stored);
  // Ranks that have taken other turns remember others, and all must agree.
  LateMarks& marks = HabitsOfRun(run_).marks;
  if (ranks_.rank() == 0) marks.Resume(*stored, run_.step);
  marks.Adopt(ranks_.Broadcast(ranks_.rank() == 0 ? marks.Whole() : Bytes()));
}

void StepWriter::CheckNoLateMarks(const Header& header) {
  LateMarks& marks = HabitsOfRun(run_).marks;
  if (settings_.keep_bits.empty() && settings_.float32.empty() && marks.IsIdle()) return;
  Together(ranks_, [&] { marks.Check(header.catalog, settings_); });
  marks.Note(run_.step, header, settings_);
  std::optional<Bytes> note = marks.TakeChange();
  if (!note) return;
  Status kept;
  if (ranks_.rank() == 0) {
    kept = Patiently(patience_, [&](Timeout each) {
      return client::ArchiveCalls(patience_.client)
          .Mark(stream_, {.note = {}, .lasting_note = note}, each);
    });
  }
  MustAll(ranks_, kept);
}

// Ranks mostly have the same, so the others send only what rank 0 lacks. The attributes are in
// the order of their ranks, and may repeat a name.
Catalog StepWriter::Agree(Catalog mine) const {
  if (ranks_.size() == 1) return mine;
  auto all = Must(Decode<Catalog>(ranks_.Broadcast(ranks_.rank() == 0 ? Encode(mine) : Bytes())));
  auto variables = PlacesOf(all.variables);
  const auto attributes = PlacesOf(all.attributes);
  std::erase_if(mine.variables, [&](const Variable& variable) {
    const auto known = variables.find(variable.name);
    return known != variables.end() && Agrees(variable, all.variables[known->second]);
  });
  std::erase_if(mine.attributes, [&](const Attribute& attribute) {
    const auto known = attributes.find(attribute.name);
    return known != attributes.end() && attribute == all.attributes[known->second];
  });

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
    std::ranges::move(more.attributes, std::back_inserter(all.attributes));
  }
  return all;
}

std::vector<Extremes> StepWriter::Survey(const Catalog& catalog) {
  // For each variable: the lowest rank that puts it whole, the highest negated, and its range.
  constexpr std::size_t kEach = 4;
  std::vector<long double> least;
  for (const Variable& variable : catalog.variables) {
    long double owner = kInfinity;
    Range range(kInfinity, kInfinity);
    const ArraySpec array = ArrayFor(variable, catalog, settings_);
    for (Held& block : BlocksOf(variable)) {
      if (IsWhole(variable, block.box)) owner = ranks_.rank();
      if ((variable.IsArray() && !settings_.extremes) || ElementsIn(block.box.count) == 0) continue;
      const Range given = block.packed
                              ? *block.packed
                              : RangeOf(variable.type, block.data, PatternOf(variable, block));
      const Range own = AsStored(given, variable, array);
      block.extremes = ExtremesOf(variable.type, own);
      Widen(range, own);
    }
    least.insert(least.end(),
                 {owner, owner == kInfinity ? owner : -owner, range.first, range.second});
  }
  least = ranks_.Least(std::move(least));

  std::vector<Extremes> extremes;
  std::vector<const Variable*> repeated;
  for (const Variable& variable : catalog.variables) {
    const auto found = std::span(least).subspan(kEach * extremes.size());
    extremes.push_back(ExtremesOf(variable.type, {found[2], found[3]}));
    if (variable.kind == Kind::kGlobalArray && found[0] < -found[1]) repeated.push_back(&variable);
    if (found[0] == ranks_.rank()) continue;
    if (variable.kind == Kind::kGlobalValue) BlocksOf(variable).clear();
    for (Held& block : BlocksOf(variable)) block.sent = block.sent && !IsWhole(variable, block.box);
  }
  if (!repeated.empty()) CheckAlike(repeated);
  return extremes;
}

void StepWriter::CheckAlike(const std::vector<const Variable*>& arrays) {
  // For each: the least digest, and the most negated.
  std::vector<long double> least;
  for (const Variable* array : arrays) {
    auto blocks = std::views::reverse(BlocksOf(*array));
    const auto last =
        std::ranges::find_if(blocks, [&](const Held& block) { return IsWhole(*array, block.box); });
    if (last == blocks.end()) {
      least.insert(least.end(), {kInfinity, kInfinity});
      continue;
    }
    Bytes values = ValuesOf(*array, *last);
    ClearPadding(array->type, values);
    const auto digest = static_cast<long double>(DigestOf(values).low);
    least.insert(least.end(), {digest, -digest});
  }
  least = ranks_.Least(std::move(least));
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    if (least[2 * index] == -least[2 * index + 1]) continue;
    Refuse("several ranks put the whole of variable {}, with different values, and so overlap",
           Quoted(arrays[index]->name));
  }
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
