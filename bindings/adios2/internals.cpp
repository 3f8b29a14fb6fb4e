#include "internals.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <memory>
#include <ranges>
#include <stdexcept>
#include <unordered_map>

#include "base/basics.h"
#include "base/text.h"
#include "catalog.h"
#include "stack_search.h"

static_assert(ADIOS2_VERSION_MAJOR == 2 && ADIOS2_VERSION_MINOR >= 12 &&
              ADIOS2_VERSION_MINOR <= 13);
#if ADIOS2_VERSION_MINOR >= 13 || defined(ADIOS2_HAVE_KOKKOS) || defined(ADIOS2_HAVE_GPU_SUPPORT)
#define SLUICE_VARIABLES_HAVE_ORDER
#endif

#ifdef ADIOS2_HAVE_MPI
namespace adios2::helper {
class Comm;
MPI_Comm CommAsMPI(const Comm& comm);
}  // namespace adios2::helper
#endif

// The virtual table of adios2::plugin::PluginEngine.
// NOLINTNEXTLINE(*-avoid-c-arrays)
extern "C" const void* const kPluginEngineTable[] asm("_ZTVN6adios26plugin12PluginEngineE");
// adios2::core::VariableBase::GetMemorySpace.
extern "C" adios2::MemorySpace MemorySpaceOf(void* variable, const void* data) asm(
    "_ZN6adios24core12VariableBase14GetMemorySpaceEPKv");

namespace sluice::adios {
namespace {

// Only the size and alignment of members that are not named for their use matter.
template <class... Members>
struct Skipped {
  static constexpr std::size_t kBytes = (sizeof(Members) + ...);
  alignas(void*) std::byte bytes[kBytes];
};
using Dims = adios2::Dims;
using Word = std::size_t;
using Tree = std::map<int, int>;
using Table = std::unordered_map<int, int>;

// The start of adios2::core::IO.
struct IoLayout {
  Skipped<Word, std::shared_ptr<void>> owners;
  std::string name;
  Skipped<std::string> language;
  adios2::ArrayOrdering order;
  Skipped<Tree, std::vector<int>> parameters;
  std::string engine_type;
  Skipped<Word, Word, Table, Word, Table> variables;
#if ADIOS2_VERSION_MINOR >= 13
  Skipped<Word, Tree, std::vector<int>> pending_definitions;
#endif
#if defined(ADIOS2_HAVE_DERIVED_VARIABLE) && ADIOS2_VERSION_MINOR >= 13
  Skipped<Tree, Table, Table> derived_variables;
#elif defined(ADIOS2_HAVE_DERIVED_VARIABLE)
  Skipped<Table> derived_variables;
#endif
  std::map<std::string, std::unique_ptr<std::byte>> attributes;
  std::map<std::string, std::shared_ptr<void>> engines;
};

// The start of adios2::core::Engine.
struct EngineLayout {
  const void* virtual_table;
  std::string type;
  const IoLayout* io;
  std::string name;
  Skipped<Word> mode;
  Skipped<Word> communicator;
  Skipped<Word, Word, Word> progress;
  std::array<bool, 4> flags;
  bool between_step_pairs;
};

// adios2::core::Variable, up to its minimum, maximum and value.
struct VariableLayout {
  Skipped<Word> virtual_table;
  std::string name;
  Skipped<Word, Word, Word> type;
#ifdef SLUICE_VARIABLES_HAVE_ORDER
  adios2::ArrayOrdering order_of_io;
  adios2::ArrayOrdering order;
#endif
#if ADIOS2_VERSION_MINOR >= 13
  Skipped<Word> order_of_writer;
#endif
  Skipped<Word, Word, Word> kind;
  Dims shape;
  Skipped<Dims, Dims, Dims, Dims, Word, Dims, Word> selection;
  std::size_t available_steps;
  std::size_t first_selected_step;
  std::size_t selected_steps;
  Skipped<Word, Word> joining;
  void* engine;
  Skipped<adios2::Accuracy, adios2::Accuracy, Tree, Tree, Word, Word> rest;
#if ADIOS2_VERSION_MINOR >= 13
  Skipped<Word> step_present;
#else
  Skipped<Tree, Tree> prefixed_names;
#endif
};

const IoLayout& LayoutOf(adios2::IO io) { return *std::bit_cast<const IoLayout*>(io); }

void Require(bool as_expected) {
  if (as_expected) return;
  throw std::runtime_error("sluice: the plugin was built for ADIOS2 " ADIOS2_VERSION_STR
                           ", and this is another build; build the plugin against it");
}

// It leaves `io` as it was.
void CheckLayout(adios2::IO io) {
  const IoLayout& layout = LayoutOf(io);
  Require(layout.name.size() == io.Name().size() &&
          layout.engine_type.size() == io.EngineType().size() &&
          layout.attributes.size() == io.AvailableAttributes().size());

  const std::string name = "sluice:probe";
  adios2::Variable<std::int64_t> probe = io.DefineVariable<std::int64_t>(name, {7, 5, 3});
  auto& variable = *std::bit_cast<VariableLayout*>(probe);
  probe.SetStepSelection({11, 13});
  const bool found = variable.shape.size() == 3 && variable.first_selected_step == 11 &&
                     variable.selected_steps == 13 && variable.engine == nullptr;
  if (found) *reinterpret_cast<std::int64_t*>(&variable + 1) = 17;
  const bool right = found && probe.Min() == 17;
  io.RemoveVariable(name);
  Require(right);
}

}  // namespace

bool IsColumnMajor(adios2::IO io) {
  return LayoutOf(io).order == adios2::ArrayOrdering::ColumnMajor;
}

void CheckMemory(void* variable, const void* data) {
  const auto& layout = *static_cast<const VariableLayout*>(variable);
  if (MemorySpaceOf(variable, data) != adios2::MemorySpace::Host) {
    Refuse("variable {} is in a GPU's memory, which is not supported: copy it to the host first",
           Quoted(layout.name));
  }
#ifdef SLUICE_VARIABLES_HAVE_ORDER
  const auto by_columns = adios2::ArrayOrdering::ColumnMajor;
  if ((layout.order == by_columns) != (layout.order_of_io == by_columns)) {
    Refuse(
        "variable {} has another array layout than its IO, which is not supported: define it "
        "with its axes in reverse",
        Quoted(layout.name));
  }
#endif
}

Host Host::Opening(adios2::IO io) {
  CheckLayout(io);
  const IoLayout& owner = LayoutOf(io);
  std::vector<const void*> open;
  for (const auto& engine : std::views::values(owner.engines)) open.push_back(engine.get());
  // An engine that has been destroyed has its base's table, and one that is open is listed.
  void* const engine = FindInCallers(sizeof(EngineLayout), [&](const void* at, ByteView copy) {
    const auto holds = [&](std::size_t offset, const void* pointer) {
      return std::memcmp(&copy[offset], static_cast<const void*>(&pointer), sizeof pointer) == 0;
    };
    // An object points past the table's offset and type.
    const auto* const table = static_cast<const void*>(&kPluginEngineTable[2]);
    return holds(offsetof(EngineLayout, virtual_table), table) &&
           holds(offsetof(EngineLayout, io), &owner) && std::ranges::count(open, at) == 0;
  });
  Require(engine != nullptr);
  const Host host(engine);
  for (const bool in_step : {true, false}) {
    host.SetInStep(in_step);
    Require(std::bit_cast<adios2::Engine>(engine).BetweenStepPairs() == in_step);
  }
  return host;
}

void Host::SetInStep(bool in_step) const {
  static_cast<EngineLayout*>(engine_)->between_step_pairs = in_step;
}

const std::string& Host::name() const { return static_cast<const EngineLayout*>(engine_)->name; }

Ranks Host::ranks() const {
#ifdef ADIOS2_HAVE_MPI
  const void* communicator = &static_cast<const EngineLayout*>(engine_)->communicator;
  return Ranks(adios2::helper::CommAsMPI(*static_cast<const adios2::helper::Comm*>(communicator)));
#else
  return {};
#endif
}

void* Host::Adopt(void* variable, std::size_t alignment) const {
  auto& layout = *static_cast<VariableLayout*>(variable);
  layout.engine = engine_;
  layout.available_steps = 1;
  return static_cast<std::byte*>(variable) + RoundUp(sizeof layout, alignment);
}

}  // namespace sluice::adios
