// The ADIOS2 engine: turns ADIOS2's calls and objects into those of a StepWriter or a StepReader.
#include <adios2/plugin/PluginEngineInterface.h>

#include <list>

#include "base/text.h"
#include "held_streams.h"
#include "internals.h"
#include "step_reader.h"
#include "step_writer.h"

namespace sluice::adios {
namespace {

class Engine final : public adios2::plugin::PluginEngineInterface {
 public:
  Engine(adios2::IO io, const std::string& name, adios2::Mode mode)
      : PluginEngineInterface(io, name, mode),
        settings_(io.Parameters()),
        host_(Host::Opening(io)) {
    // A program that reads its own stream would wait for its own exit.
    // A Write is refused while steps are unread, and must then leave the stream as it is.
    const bool goes_on = mode == adios2::Mode::Append ||
                         (mode == adios2::Mode::Write ? HoldsUnreadSteps(host_.name(), settings_)
                                                      : settings_.stream_end == StreamEnd::kExit);
    if (!goes_on) EndHeldStream(host_.name(), settings_);
    if (mode == adios2::Mode::Write || mode == adios2::Mode::Append) {
      writer_.emplace(host_.name(), mode == adios2::Mode::Append, host_.ranks(), settings_);
    } else {
      reader_.emplace(host_.name(), host_.ranks(), settings_);
    }
  }

  adios2::StepStatus BeginStep(adios2::StepMode /*mode*/, float timeout_seconds) override {
    const StepCall call(*this);
    if (writer_) {
      writer_->BeginStep();
      return adios2::StepStatus::OK;
    }
    constexpr float kYears = 1e9;
    const Timeout timeout =
        timeout_seconds < 0 || timeout_seconds > kYears
            ? kForever
            : std::chrono::ceil<Timeout>(std::chrono::duration<float>(timeout_seconds));
    const auto status = reader_->BeginStep(timeout, [this] { Show(reader_->header()); });
    ShowSkipped();
    return status;
  }

  void EndStep() override {
    const StepCall call(*this);
    if (reader_) return reader_->EndStep();
    TakeVariables();
    writer_->EndStep(AttributesOf(m_IO));
  }
  [[nodiscard]] std::size_t CurrentStep() const override {
    return reader_ ? reader_->step() : writer_->step();
  }
  void PerformPuts() override {
    if (writer_) writer_->CopyBorrowed();
  }
  void PerformGets() override {
    if (reader_) reader_->PerformGets();
  }

  void DoClose(int /*transport*/) override {
    const StepCall call(*this);
    if (writer_) {
      TakeVariables();
      writer_->Close(AttributesOf(m_IO), !m_IO.AvailableVariables(true).empty());
    } else {
      reader_->Close();
    }
    Hide();
  }

  [[nodiscard]] adios2::MinVarInfo* MinBlocksInfo(const std::string& name,
                                                  std::size_t /*step*/) const override;

  // NOLINTBEGIN(bugprone-macro-parentheses)
#define SLUICE_PUT_AND_GET(T)                                                                    \
  void DoPutSync(adios2::Variable<T> variable, const T* data) override {                         \
    Put(variable, data, true);                                                                   \
  }                                                                                              \
  void DoPutDeferred(adios2::Variable<T> variable, const T* data) override {                     \
    Put(variable, data, !settings_.borrows);                                                     \
  }                                                                                              \
  void DoGetSync(adios2::Variable<T> variable, T* data) override {                               \
    Get(variable, data, SelectionOf(variable), true, adios2::Mode::Sync);                        \
  }                                                                                              \
  void DoGetDeferred(adios2::Variable<T> variable, T* data) override {                           \
    Get(variable, data, SelectionOf(variable), true, adios2::Mode::Deferred);                    \
  }                                                                                              \
  void DoGetSync(adios2::Variable<T> variable, T* data, const adios2::core::Selection& part)     \
      override {                                                                                 \
    Get(variable, data, part, false, adios2::Mode::Sync);                                        \
  }                                                                                              \
  void DoGetDeferred(adios2::Variable<T> variable, T* data, const adios2::core::Selection& part) \
      override {                                                                                 \
    Get(variable, data, part, false, adios2::Mode::Deferred);                                    \
  }
  ADIOS2_FOREACH_STDTYPE_1ARG(SLUICE_PUT_AND_GET)
#undef SLUICE_PUT_AND_GET

#define SLUICE_NO_SPAN(T)                                                                         \
  void DoPut(adios2::Variable<T> variable, adios2::Variable<T>::Span& /*span*/,                   \
             bool /*initialize*/, const T& /*value*/) override {                                  \
    if (writer_) writer_->NoteFailedPut();                                                        \
    Refuse("variable {} is put through a span, which is not supported", Quoted(variable.Name())); \
  }
  ADIOS2_FOREACH_PRIMITIVE_STDTYPE_1ARG(SLUICE_NO_SPAN)
#undef SLUICE_NO_SPAN
  // NOLINTEND(bugprone-macro-parentheses)

 private:
  // Lasts for a call that may begin or end a step, and then tells ADIOS2, also if that throws.
  class StepCall {
   public:
    explicit StepCall(const Engine& engine) : engine_(engine) {}
    StepCall(const StepCall&) = delete;
    StepCall& operator=(const StepCall&) = delete;
    ~StepCall() {
      engine_.host_.SetInStep(engine_.writer_ ? engine_.writer_->in_step()
                                              : engine_.reader_->in_step());
    }

   private:
    const Engine& engine_;
  };

  // As with BP5, the shape that a variable has at the step's end counts.
  void TakeVariables() {
    writer_->NoteVariables(
        [&](const std::string& name) { return !m_IO.VariableType(name).empty(); });
    writer_->Reshape([&](const Variable& about) {
      return WithType(about.type, [&]<class T> {
        const adios2::Variable<T> variable = m_IO.InquireVariable<T>(about.name);
        const bool kept = variable && variable.ShapeID() == adios2::ShapeID::GlobalArray;
        return kept ? Turn(variable.Shape()) : about.shape;
      });
    });
  }

  [[nodiscard]] Dims Turn(Dims dims) const { return Turned(std::move(dims), IsColumnMajor(m_IO)); }
  [[nodiscard]] Box LargerMemoryOf(const adios2::core::Selection& selection) const {
    return {Turn(selection.GetMemoryStart()), Turn(selection.GetMemoryCount())};
  }

  template <class T>
  void Put(adios2::Variable<T> variable, const T* data, bool copy) {
    const StepCall call(*this);
    try {
      PutBlock(variable, data, copy);
    } catch (...) {
      writer_->NoteFailedPut();
      throw;
    }
  }

  template <class T>
  void PutBlock(adios2::Variable<T> variable, const T* data, bool copy) {
    CheckMemory(std::bit_cast<void*>(variable), data);
    Variable about{variable.Name(), adios2::GetType<T>(), Kind::kGlobalValue, {}};
    const adios2::ShapeID shape = variable.ShapeID();
    if constexpr (std::is_same_v<T, std::string>) {
      if (shape != adios2::ShapeID::GlobalValue) {
        Refuse("the string {} is local, which is not supported", Quoted(about.name));
      }
      about.shape = {data->size()};
      return writer_->Put(about, {{0}, {data->size()}}, {}, data->data(), true);
    }
    const Dims count = Turn(variable.Count());
    Box box;
    if (shape == adios2::ShapeID::GlobalArray) {
      about.kind = Kind::kGlobalArray;
      about.shape = Turn(variable.Shape());
      box = {Turn(variable.Start()), count};
    } else if (shape == adios2::ShapeID::LocalArray) {
      about.kind = Kind::kLocalArray;
      about.shape = Dims(count.size());
      box = {about.shape, count};
    } else if (shape == adios2::ShapeID::LocalValue) {
      about.kind = Kind::kLocalValue;
    } else if (shape != adios2::ShapeID::GlobalValue) {
      Refuse("variable {} is a joined array, which is not supported", Quoted(about.name));
    }
    const bool is_value = box.count.empty();
    writer_->Put(std::move(about), std::move(box), LargerMemoryOf(SelectionOf(variable)), data,
                 copy || is_value);
  }

  // A global variable keeps the number of a block that its box has since replaced.
  template <class T>
  void Get(adios2::Variable<T> variable, T* data, const adios2::core::Selection& selection,
           bool box_replaces_block, adios2::Mode mode) {
    const std::size_t index = reader_->Find(variable.Name());
    const Variable& about = reader_->header().catalog.variables[index];
    Wanted wanted{{}, {}, LargerMemoryOf(selection)};
    if (selection.GetSelectionType() == adios2::SelectionType::BoundingBox) {
      wanted.box = {Turn(selection.GetStart()), Turn(selection.GetCount())};
    }
    const bool replaced = box_replaces_block && wanted.box && about.kind != Kind::kLocalArray;
    if (selection.HasBlockSelection() && !replaced) wanted.block = selection.GetBlockID();
    // BP5 and SST give values at once in either mode, and programs rely on that.
    const bool now = mode == adios2::Mode::Sync || about.kind == Kind::kLocalValue;
    reader_->Read(index, wanted, now, [&] {
      CheckMemory(std::bit_cast<void*>(variable), data);
      Check<T>(about, selection);
      if (about.kind != Kind::kGlobalValue) return reader_->Get(index, wanted, data);
      *data = ValueOf<T>(index);
    });
  }

  template <class T>
  static void Check(const Variable& about, const adios2::core::Selection& selection) {
    if (about.type != adios2::GetType<T>()) {
      Refuse("variable {} is of type {}", Quoted(about.name), about.type);
    }
    if (selection.GetStepStart() != 0 || selection.GetStepCount() != 1) {
      Refuse("variable {} has a step selection, but a stream is read a step at a time",
             Quoted(about.name));
    }
    if (about.kind == Kind::kGlobalValue && selection.HasBlockSelection() &&
        selection.GetBlockID() > 0) {
      Refuse("of the global value {}, only the lowest rank's is kept, so it has no block {}",
             Quoted(about.name), selection.GetBlockID());
    }
  }

  template <class T>
  [[nodiscard]] T ValueOf(std::size_t index) const {
    const std::string& value = reader_->ValueOf(index);
    if constexpr (std::is_same_v<T, std::string>) return value;
    return value.size() < sizeof(T) ? T() : ElementOf<T>(std::as_bytes(std::span(value)));
  }

  // Defines the step's variables and attributes in the IO.
  void Show(const Header& header) {
    Hide();
    for (std::size_t index = 0; const Variable& about : header.catalog.variables) {
      adios2::Dims shape;
      adios2::Dims count;
      if (about.kind == Kind::kLocalArray) {
        count = Turn(reader_->BlocksOf(index).at(0).box.count);
      } else if (about.kind != Kind::kGlobalValue) {
        shape = count = Turn(reader_->ShapeOf(index));
      }
      WithType(about.type, [&]<class T> {
        const Extremes& extremes = header.extremes[index];
        host_.Adopt(m_IO.DefineVariable<T>(about.name, shape, adios2::Dims(shape.size()), count),
                    ElementOf<T>(extremes.least), ElementOf<T>(extremes.most), ValueOf<T>(index));
      });
      shown_.push_back(about.name);
      ++index;
    }
    for (const Attribute& attribute : header.catalog.attributes) Define(attribute, m_IO);
  }

  void ShowSkipped() {
    const std::string name = "sluice:skipped";
    std::vector<std::uint64_t> numbers;
    for (const auto& [first, last, stride] : reader_->skipped()) {
      numbers.insert(numbers.end(), {first, last, stride});
    }
    m_IO.RemoveAttribute(name);
    if (!numbers.empty()) m_IO.DefineAttribute(name, numbers.data(), numbers.size());
  }

  void Hide() {
    for (const std::string& name : std::exchange(shown_, {})) m_IO.RemoveVariable(name);
    lent_.clear();
  }

  // What ADIOS2's description of a variable's blocks points to, until the next step.
  struct Lent {
    Dims shape;
    std::list<Box> boxes;
    const char* string = nullptr;
    adios2::MinVarInfo info{0, nullptr};
  };
  void Describe(std::size_t index, Lent& lent) const;

  const Settings settings_;
  const Host host_;
  std::optional<StepWriter> writer_;
  mutable std::optional<StepReader> reader_;  // It reads the blocks when they are first wanted.
  std::vector<std::string> shown_;
  mutable std::map<std::string, Lent> lent_;
};

adios2::MinVarInfo* Engine::MinBlocksInfo(const std::string& name, std::size_t /*step*/) const {
  if (!reader_) Refuse("only a reader can list the blocks of {}, inside a step", Quoted(name));
  const std::size_t index = reader_->FindBlocks(name);
  reader_->FetchBlocks(index);  // If it throws, no empty description must stay behind.
  const auto [lent, is_new] = lent_.try_emplace(name);
  if (is_new) Describe(index, lent->second);
  return new adios2::MinVarInfo(lent->second.info);  // NOLINT(*-owning-memory): the caller's.
}

void Engine::Describe(std::size_t index, Lent& lent) const {
  const Variable& about = reader_->header().catalog.variables[index];
  const bool is_value = about.kind == Kind::kGlobalValue;
  if (!is_value)
    lent.shape = Turn(about.kind == Kind::kLocalArray ? about.shape : reader_->ShapeOf(index));
  const bool has_shape = !is_value && about.kind != Kind::kLocalArray;
  adios2::MinVarInfo& info = lent.info;
  info.Dims = static_cast<int>(lent.shape.size());
  info.Shape = has_shape ? lent.shape.data() : nullptr;
  info.Step = reader_->step();
  info.WasLocalValue = false;
  info.IsValue = is_value;
  lent.string = reader_->ValueOf(index).c_str();
  for (const StepReader::Found& found : reader_->BlocksOf(index)) {
    const Box& box = lent.boxes.emplace_back(
        about.kind == Kind::kLocalValue ? Box{{found.first}, {1}}
                                        : Box{Turn(found.box.start), Turn(found.box.count)});
    adios2::MinBlockInfo block{static_cast<int>(found.writer),
                               info.BlocksInfo.size(),
                               box.start.data(),
                               box.count.data(),
                               {}};
    block.MinMax.MinUnion = ElementOf<adios2::PrimitiveStdtypeUnion>(found.extremes.least);
    block.MinMax.MaxUnion = ElementOf<adios2::PrimitiveStdtypeUnion>(found.extremes.most);
    // NOLINTNEXTLINE(*-const-cast): ADIOS2 only reads it.
    block.BufferP =
        about.IsString() ? static_cast<void*>(&lent.string) : const_cast<char*>(lent.string);
    info.BlocksInfo.push_back(block);
  }
}

}  // namespace
}  // namespace sluice::adios

extern "C" {

SLUICE_API adios2::plugin::PluginEngineInterface* EngineCreate(adios2::IO io,
                                                               const std::string& name,
                                                               adios2::Mode mode) {
  return new sluice::adios::Engine(io, name, mode);  // NOLINT(*-owning-memory)
}

SLUICE_API void EngineDestroy(adios2::plugin::PluginEngineInterface* engine) {
  delete engine;  // NOLINT(*-owning-memory)
}
}
