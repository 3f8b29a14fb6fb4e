#include "step_reader.h"

#include "base/codec.h"
#include "base/text.h"
#include "extremes.h"
#include "foreign_steps.h"
#include "geometry/box.h"
#include "geometry/strided.h"
#include "patience.h"

namespace sluice::adios {
namespace {

struct Choice {
  std::optional<Code> failure;
  std::string why;
  Step step = 0;
  std::uint64_t fingerprint = 0;
  std::vector<StepRange> skipped{};
  std::optional<Bytes> attributes{};  // If they are all that the step has.
};

void CheckWithin(const Variable& variable, const Box& box, const Dims& shape) {
  bool within = box.start.size() == shape.size() && box.count.size() == shape.size();
  for (std::size_t axis = 0; within && axis < shape.size(); ++axis) {
    within = box.start[axis] <= shape[axis] && box.count[axis] <= shape[axis] - box.start[axis];
  }
  if (!within) Refuse("the selection lies outside variable {} or its block", Quoted(variable.name));
}

}  // namespace

StepReader::StepReader(const std::string& stream, Ranks ranks, const Settings& settings)
    : stream_(stream),
      ranks_(ranks),
      finder_(stream, settings, ranks_.MayBePartOfJob()),
      wants_extremes_(settings.extremes) {
  if (!settings.subscription) return;
  Together(ranks_, [this] { finder_.Subscribe(); });
}

adios2::StepStatus StepReader::BeginStep(Timeout timeout, const std::function<void()>& show) {
  if (in_step()) Refuse("BeginStep was called inside a step");
  for (bool asked_again = false;; asked_again = true) {
    std::uint64_t fingerprint = 0;
    const adios2::StepStatus status = Choose(timeout, fingerprint);
    if (status != adios2::StepStatus::OK) return status;
    if (has_only_attributes_) {
      Together(ranks_, show);
      return status;
    }
    const Result<OpenStep> own = open_ ? *open_ : finder_.Open(step_, fingerprint);
    try {
      ReadHeader(own);
      Together(ranks_, show);
      return status;
    } catch (...) {
      PutBack();
      // If the step went before a rank had opened it, rank 0 has yet to hear why.
      const bool gone = !own && own.error().code != Code::kUnavailable;
      if (asked_again || ranks_.Sum({gone ? 1U : 0U}).front() == 0) throw;
    }
  }
}

adios2::StepStatus StepReader::Choose(Timeout timeout, std::uint64_t& fingerprint) {
  Choice choice;
  if (ranks_.rank() == 0) {
    const Absence::Clock::time_point began = Absence::Clock::now();
    Result<OpenStep> next = PayRelease(timeout).and_then([&] { return finder_.Next(timeout); });
    if (timeout != kForever) next = absence_.Judge(finder_.patience(), began, std::move(next));
    choice = next ? Choice{{}, {}, next->step(), next->fingerprint(), next->skipped()}
                  : Choice{next.error().code, next.error().message};
    if (next) open_ = std::move(*next);
    if (choice.failure == Code::kEndOfStream) {
      const Result<std::vector<StepRange>> skipped = finder_.SkippedAtEnd();
      choice = skipped ? Choice{choice.failure, {}, 0, 0, *skipped}
                       : Choice{skipped.error().code, skipped.error().message};
    }
    if (choice.failure == Code::kEndOfStream) {
      const Result<std::optional<Bytes>> left = finder_.TakeLeftAttributes();
      if (!left) choice = {left.error().code, left.error().message};
      if (left && *left) choice = {.attributes = *left};
    }
  }
  choice = Must(Decode<Choice>(ranks_.Broadcast(Encode(choice))));
  skipped_ = std::move(choice.skipped);
  if (choice.failure == Code::kEndOfStream) return adios2::StepStatus::EndOfStream;
  if (choice.failure && IsRetryable(*choice.failure) && timeout != kForever) {
    return adios2::StepStatus::NotReady;
  }
  if (choice.failure) throw std::runtime_error("sluice: " + choice.why);

  step_ = choice.step;
  fingerprint = choice.fingerprint;
  if (choice.attributes) TakeAttributesAlone(*choice.attributes);
  return adios2::StepStatus::OK;
}

void StepReader::TakeAttributesAlone(ByteView catalog) {
  header_ = {{{}, Must(Decode<Catalog>(catalog)).attributes}, {}};
  places_.clear();
  has_only_attributes_ = true;
}

void StepReader::ReadHeader(const Result<OpenStep>& step) {
  blocks_.reset();
  holes_.clear();
  arrays_.clear();
  Together(ranks_, [&] {
    open_ = Must(step);
    const Declaration& declaration = open_->declaration();
    std::uint64_t whole_bytes = 0;
    for (const ArraySpec& array : declaration.arrays) {
      arrays_[array.name] = &array;
      whole_bytes += ElementsIn(array.shape) * SizeOf(array.dtype);
    }
    may_have_holes_ = declaration.expected_bytes != whole_bytes;
    const std::optional<Bytes> bytes = ReadBytes(kHeaderArray);
    header_ = bytes ? Must(Decode<Header>(*bytes)) : Header();
    carried_ = header_.catalog.variables;
    is_own_step_ = IsOwnStep(declaration, stream_, header_.catalog);
    if (!is_own_step_) header_ = {CatalogFor(declaration, header_.catalog), {}};
    ReadValues();
  });
  // ADIOS2 answers Min and Max without asking the engine, so they cannot wait until they are
  // wanted.
  const std::vector<Variable>& variables = header_.catalog.variables;
  if (!is_own_step_ && wants_extremes_) {
    header_.extremes = ReadExtremes(*open_, variables, ranks_, finder_.PatienceToRead(step_));
  }
  header_.extremes.resize(variables.size());
  // Of a global value, only one rank's is kept.
  for (std::size_t index = 0; index < variables.size(); ++index) {
    if (variables[index].kind != Kind::kGlobalValue) continue;
    header_.extremes[index] = ExtremesOfValue(variables[index].type, values_[index]);
  }
}

void StepReader::ReadValues() {
  std::vector<Variable>& variables = header_.catalog.variables;
  for (bool all_put = true;; all_put = false) {
    places_.clear();
    for (const Variable& variable : variables) places_.emplace(variable.name, places_.size());
    shapes_.assign(variables.size(), {});
    values_.assign(variables.size(), {});

    std::vector<Target> targets;
    for (const ArraySpec& array : open_->declaration().arrays) {
      const auto place = places_.find(array.name);
      if (place == places_.end()) continue;
      const Dims shape = array.shape;
      shapes_[place->second] = ShapeInElements(DTypeFor(variables[place->second].type), array);
      if (variables[place->second].kind != Kind::kGlobalValue) continue;
      std::string& value = values_[place->second];
      value.resize(ElementsIn(shape) * SizeOf(TypeToGet(array)));
      targets.push_back({array.name, {Dims(shape.size()), shape}, TypeToGet(array), value.data()});
    }
    const Status got = Fetch(targets);
    if (got || got.error().code != Code::kHole || !all_put) return Must(got);
    std::erase_if(variables, [&](const Variable& variable) {
      return variable.kind == Kind::kGlobalValue && SpecOf(variable.name)->fill.empty() &&
             !HolesOf(*open_, variable.name, finder_.PatienceToRead(step_)).empty();
    });
  }
}

const ArraySpec* StepReader::SpecOf(std::string_view array) const {
  const auto found = arrays_.find(array);
  return found == arrays_.end() ? nullptr : found->second;
}

Status StepReader::Fetch(std::span<const Target> targets) const {
  Status got;
  for (std::size_t done = 0; got && done < targets.size(); done += kMaxPieces) {
    const auto some = targets.subspan(done, std::min(kMaxPieces, targets.size() - done));
    got = Patiently(finder_.PatienceToRead(step_),
                    [&](Timeout each) { return open_->Get(some, each); });
  }
  return got;
}

std::optional<Bytes> StepReader::ReadBytes(std::string_view array) const {
  const ArraySpec* const found = SpecOf(array);
  if (found == nullptr) return std::nullopt;
  Bytes bytes(ElementsIn(found->shape));
  const Target all{found->name, {{0}, {bytes.size()}}, DType::kUint8, bytes.data()};
  Must(Fetch({&all, 1}));
  return bytes;
}

std::size_t StepReader::Find(const std::string& name) const {
  if (!in_step()) Refuse("a stream can be read only between BeginStep and EndStep");
  return FindBlocks(name);
}

std::size_t StepReader::FindBlocks(const std::string& name) const {
  if (!open_ && !blocks_) Refuse("a step's blocks must first be asked for before its EndStep");
  const auto place = places_.find(name);
  if (place == places_.end()) Refuse("step {} has no variable {}", step_, Quoted(name));
  return place->second;
}

const std::vector<StepReader::Found>& StepReader::BlocksOf(std::size_t variable) {
  if (blocks_) return blocks_->at(variable);
  std::vector<std::vector<Found>> blocks = ReadBlocks();
  for (std::size_t index = 0; !is_own_step_ && index < blocks.size(); ++index) {
    CorrectBlocks(index, blocks[index]);
  }
  return blocks_.emplace(std::move(blocks)).at(variable);
}

void StepReader::CorrectBlocks(std::size_t variable, std::vector<Found>& blocks) const {
  const Variable& about = header_.catalog.variables[variable];
  const Dims& shape = shapes_[variable];
  if (!about.IsLocal()) {
    blocks = {{{0, {Dims(shape.size()), shape}, header_.extremes[variable]}}};
    return;
  }
  std::vector<Region> regions;
  std::uint64_t end = 0;
  for (const Found& block : blocks) {
    end = block.first + ElementsIn(block.box.count);
    regions.push_back({.array = about.name,
                       .box = Box{{block.first}, {end - block.first}},
                       .skips_marks = false});
  }
  if (about.IsArray() && end != shape[0]) {
    Refuse("the local array {} has changed its length, so put it on without the array {}",
           Quoted(about.name), Quoted(kBlocksArray));
  }
  const std::vector<Range> ranges =
      ReadRanges(*open_, regions, {about}, finder_.PatienceToRead(step_));
  for (auto range = ranges.begin(); Found & block : blocks)
    block.extremes = ExtremesOf(about.type, *range++);
}

std::vector<std::vector<StepReader::Found>> StepReader::ReadBlocks() const {
  std::vector<std::vector<Found>> blocks(shapes_.size());
  const std::optional<Bytes> bytes = ReadBytes(kBlocksArray);
  ByteView rest = bytes ? ByteView(*bytes) : ByteView();
  for (std::uint32_t writer = 0; rest.size() >= sizeof(std::uint64_t); ++writer) {
    const ByteView after_length = rest.subspan(sizeof(std::uint64_t));
    const std::size_t length = std::min(ElementOf<std::uint64_t>(rest), after_length.size());
    for (Block& block : Must(Decode<std::vector<Block>>(after_length.first(length)))) {
      const auto place = places_.find(carried_.at(block.variable).name);
      if (place == places_.end()) continue;
      block.variable = place->second;
      std::vector<Found>& earlier = blocks.at(block.variable);
      // In a shorter row, as releases up to 0.4.0 have put, the gaps are closed.
      const bool is_by_rank = header_.catalog.variables[block.variable].kind == Kind::kLocalValue &&
                              shapes_[block.variable] == Dims{open_->declaration().participants};
      const std::uint64_t first =
          earlier.empty() ? 0 : earlier.back().first + ElementsIn(earlier.back().box.count);
      earlier.push_back({std::move(block), writer, is_by_rank ? writer : first});
    }
    rest = after_length.subspan(length);
  }
  return blocks;
}

void StepReader::Get(std::size_t variable, const Wanted& wanted, void* data) {
  const Variable& about = header_.catalog.variables[variable];
  Box whole{Dims(shapes_[variable].size()), shapes_[variable]};
  const Found* block = nullptr;
  if (wanted.block && about.kind == Kind::kLocalValue) {
    if (std::ranges::count(BlocksOf(variable), *wanted.block, &Found::first) == 0) {
      Refuse("the local value {0} has no block {1}, since rank {1} did not put it",
             Quoted(about.name), *wanted.block);
    }
    whole = {{*wanted.block}, {1}};
  } else if (wanted.block || about.kind == Kind::kLocalArray) {
    const std::vector<Found>& blocks = BlocksOf(variable);
    if (wanted.block.value_or(0) >= blocks.size()) {
      Refuse("variable {} has {} blocks, and so no block {}", Quoted(about.name), blocks.size(),
             wanted.block.value_or(0));
    }
    block = &blocks[wanted.block.value_or(0)];
    const auto replaces = [&](const Found& later) {
      return later.writer == block->writer && later.box == block->box;
    };
    if (about.kind == Kind::kGlobalArray && ElementsIn(block->box.count) > 0 &&
        std::ranges::any_of(std::span(blocks).subspan(*wanted.block + 1), replaces)) {
      Refuse("block {} of variable {} was put again, and only the last put is kept", *wanted.block,
             Quoted(about.name));
    }
    whole = block->box;
  }
  Box box = wanted.box.value_or(Box{Dims(whole.count.size()), whole.count});
  CheckWithin(about, box, whole.count);
  if (ElementsIn(box.count) == 0) return;
  if (about.kind == Kind::kLocalArray) {
    return GetFromLocal(about, *block, box, wanted.larger_memory, data);
  }
  for (std::size_t axis = 0; axis < box.start.size(); ++axis) box.start[axis] += whole.start[axis];
  const ArraySpec* const array = SpecOf(about.name);
  const bool shown_as_bytes =
      array != nullptr && (array->dtype == DType::kBool || array->dtype == DType::kText);
  const DType dtype = shown_as_bytes ? array->dtype : DTypeFor(about.type);
  const Memory memory = MemoryOf(box.count, wanted.larger_memory, SizeOf(dtype));
  targets_.push_back({about.name, std::move(box), dtype,
                      static_cast<std::byte*>(data) + memory.offset, memory.strides});
}

void StepReader::GetFromLocal(const Variable& variable, const Found& block, const Box& box,
                              const Box& larger_memory, void* data) {
  const DType dtype = DTypeFor(variable.type);
  Target target{variable.name, {{block.first}, {ElementsIn(block.box.count)}}, dtype, data};
  if (box.count == block.box.count && larger_memory.count.empty()) {
    return targets_.push_back(std::move(target));
  }
  const Memory from = MemoryOf(box.count, {box.start, block.box.count}, SizeOf(dtype));
  const Memory to = MemoryOf(box.count, larger_memory, SizeOf(dtype));
  Bytes all(ElementsIn(block.box.count) * SizeOf(dtype));
  target.data = all.data();
  target = FittedTo(*SpecOf(variable.name), target);
  Must(Fetch({&target, 1}));
  Bytes part(ElementsIn(box.count) * SizeOf(dtype));
  geometry::Gather(all.data() + from.offset,
                   geometry::Strided::Of(box.count, from.strides, SizeOf(dtype)), 0, part);
  geometry::Scatter(part, static_cast<std::byte*>(data) + to.offset,
                    geometry::Strided::Of(box.count, to.strides, SizeOf(dtype)), 0);
}

// Failed gets are not kept for another try, since the exception may have freed their memory.
void StepReader::PerformGets() {
  if (dropped_gets_) {
    Refuse("deferred gets of step {} have failed; after EndStep, BeginStep gives it again", step_);
  }
  dropped_gets_ = true;
  FetchTargets();
  dropped_gets_ = false;
}

void StepReader::Read(std::size_t variable, const Wanted& wanted, bool now,
                      const std::function<void()>& get) {
  unmet_.Try({variable, wanted}, [&] {
    if (now) PerformGets();
    get();
    if (now) FetchTargets();
  });
}

void StepReader::FetchBlocks(std::size_t variable) {
  unmet_.Try({variable, std::nullopt}, [&] { std::ignore = BlocksOf(variable); });
}

void StepReader::FetchTargets() {
  std::vector<Target> targets;
  for (const Target& wanted : std::exchange(targets_, {})) {
    const Target target = FittedTo(*SpecOf(wanted.array), wanted);
    SkipsHolesOf(target.array) ? AddAroundHoles(target, false, targets) : targets.push_back(target);
  }
  const Status got = Fetch(targets);
  if (got || got.error().code != Code::kHole) return Must(got);
  for (const Target& target : std::exchange(targets, {})) {
    SpecOf(target.array)->fill.empty() ? AddAroundHoles(target, true, targets)
                                       : targets.push_back(target);
  }
  Must(Fetch(targets));
}

bool StepReader::SkipsHolesOf(const std::string& array) const {
  return is_own_step_ && may_have_holes_ &&
         header_.catalog.variables[places_.at(array)].kind == Kind::kGlobalArray;
}

void StepReader::AddAroundHoles(const Target& target, bool zeroes, std::vector<Target>& parts) {
  const std::vector<std::int64_t> strides =
      target.strides.empty() ? MemoryOf(target.box.count, {}, SizeOf(target.dtype)).strides
                             : target.strides;
  const auto memory_of = [&](const Box& part) {
    auto* first = static_cast<std::byte*>(target.data);
    for (std::size_t axis = 0; axis < part.start.size(); ++axis) {
      first += static_cast<std::int64_t>(part.start[axis] - target.box.start[axis]) * strides[axis];
    }
    return first;
  };
  if (!holes_.contains(target.array)) {
    holes_.emplace(target.array, HolesOf(*open_, target.array, finder_.PatienceToRead(step_)));
  }
  std::vector<Box> holes;
  for (const Box& hole : holes_[target.array]) {
    const std::optional<Box> part = geometry::Intersect(hole, target.box);
    if (!part) continue;
    const auto pattern = geometry::Strided::Of(part->count, strides, SizeOf(target.dtype));
    for (std::uint64_t at = 0; zeroes && at < pattern.bytes(); at += pattern.run_bytes) {
      std::memset(memory_of(*part) + pattern.OffsetOf(at), 0, pattern.run_bytes);
    }
    holes.push_back(*part);
  }
  for (const Box& part : geometry::Uncovered(target.box, holes)) {
    parts.push_back({target.array, part, target.dtype, memory_of(part), strides});
  }
}

void StepReader::EndStep() {
  if (std::exchange(has_only_attributes_, false)) return;
  if (!open_) Refuse("EndStep was called outside a step");
  try {
    Together(ranks_, [this] {
      PerformGets();
      if (const std::optional<std::size_t> variable = unmet_.FirstVariable()) {
        Refuse("a read of variable {} has failed, so step {} is kept, and BeginStep gives it again",
               Quoted(header_.catalog.variables[*variable].name), step_);
      }
    });
  } catch (...) {
    PutBack();
    throw;
  }
  if (ranks_.rank() == 0) owed_ = std::exchange(open_, std::nullopt);
  PutBack();
  MustAll(ranks_, PayRelease(kForever));
}

void StepReader::Close() {
  if (!dropped_gets_) PerformGets();
  PutBack();
  Must(PayRelease(kForever));
  if (ranks_.rank() == 0) finder_.Unsubscribe();
}

void StepReader::PutBack() {
  if (open_) open_->PutBack();
  open_.reset();
  has_only_attributes_ = false;
  targets_.clear();
  unmet_ = {};
  dropped_gets_ = false;
}

Status StepReader::PayRelease(Timeout timeout) {
  if (!owed_) return {};
  const auto release = [this](Timeout each) { return owed_->Release(each); };
  const Status released = timeout == kForever ? Patiently(finder_.patience(), release)
                                              : release(std::max(timeout, kLeastPatience));
  if (released || !IsRetryable(released.error().code)) owed_.reset();
  return released;
}

}  // namespace sluice::adios
