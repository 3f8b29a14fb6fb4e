// An ADIOS2 program that knows nothing of Sluice: `program XML ROLE STREAM [ARGUMENT...]`. Readers
// print all that they see, so that one engine's output can be compared with another's. Programs of
// different roles may share one mpiexec.
#include <adios2.h>
#include <mpi.h>

#include <algorithm>
#include <chrono>
#include <complex>
#include <fstream>
#include <iostream>

namespace {

using adios2::Dims;
constexpr std::size_t kSteps = 4;
constexpr std::size_t kColumns = 7;

struct Program {
  adios2::ADIOS& adios;
  std::size_t rank = 0;
  std::size_t ranks = 0;
  std::vector<std::string> words;  // From the stream on.

  [[nodiscard]] bool Has(const std::string& word) const {
    return std::ranges::count(words, word) > 0;
  }
  [[nodiscard]] adios2::IO Io() const {
    return adios.DeclareIO("io", Has("column-major") ? adios2::ArrayOrdering::ColumnMajor
                                                     : adios2::ArrayOrdering::RowMajor);
  }
};

template <class T>
std::vector<T> Counting(std::size_t count, std::size_t first) {
  std::vector<T> values;
  for (std::size_t at = 0; at < count; ++at) values.push_back(static_cast<T>(first + at));
  return values;
}

void Write(const Program& program) {
  const std::size_t rank = program.rank;
  adios2::IO io = program.Io();
  auto field = io.DefineVariable<double>("ocean/temp", {3 * program.ranks, kColumns}, {3 * rank, 0},
                                         {3, kColumns});
  field.SetMemorySelection({{1, 2}, {5, kColumns + 3}});
  auto growing = io.DefineVariable<std::int16_t>("growing", {1}, {0}, {1});
  auto grid = io.DefineVariable<float>("grid", {40}, {0}, {40});
  auto waves = io.DefineVariable<std::complex<double>>("waves", {program.ranks}, {rank}, {1});
  auto particles = io.DefineVariable<std::int64_t>("particles", {}, {}, {1, 3});
  auto owned = io.DefineVariable<std::uint32_t>("owned", {adios2::LocalValueDim});
  auto time = io.DefineVariable<double>("time");
  auto title = io.DefineVariable<std::string>("title");
  auto last = io.DefineVariable<long double>("last");
  io.DefineAttribute<std::string>("units", "K", "ocean/temp");
  const std::vector<std::string> axes = {"depth", ""};
  io.DefineAttribute<std::string>("axes", axes.data(), axes.size());
  io.DefineAttribute<float>("levels", Counting<float>(3, 5).data(), 3);
  if (rank + 1 == program.ranks) io.DefineAttribute<std::int8_t>("of the last rank", -3);

  adios2::Engine engine =
      io.Open(program.words[0], program.Has("append") ? adios2::Mode::Append : adios2::Mode::Write);
  // It is opened before the first is used, and is closed with no steps.
  adios2::Engine idle = io.Open(program.words[0] + ".idle", adios2::Mode::Write);
  for (std::size_t step = 0; step < kSteps; ++step) {
    engine.BeginStep();
    io.DefineAttribute<std::uint64_t>("round", step / 2, "", "/", true);
    const auto halo = Counting<double>(5 * (kColumns + 3), 1000 * step + 100 * rank);
    engine.Put(field, halo.data());
    growing.SetShape({(step + 1) * program.ranks});
    growing.SetSelection({{(step + 1) * rank}, {step + 1}});
    engine.Put(growing, Counting<std::int16_t>(step + 1, 10 * rank).data(), adios2::Mode::Sync);
    auto levels = Counting<float>(40, 1);
    if (step == 0 && (rank == 0 || program.Has("everyone"))) engine.Put(grid, levels.data());
    engine.PerformPuts();
    std::ranges::fill(levels, -1);
    engine.Put(waves, std::complex<double>(static_cast<double>(step), static_cast<double>(rank)));
    for (std::size_t block = 0; block < (rank + step + 1) % 3; ++block) {
      particles.SetSelection({{}, {2 + rank + block, 3}});
      engine.Put(particles, Counting<std::int64_t>((2 + rank + block) * 3, 7 * step).data(),
                 adios2::Mode::Sync);
    }
    engine.Put(owned, static_cast<std::uint32_t>(10 * rank + step));
    if (rank == 0 || program.Has("everyone")) {
      engine.Put(time, 0.5 * static_cast<double>(step));
      engine.Put(title, std::string(step, 'x'));
    }
    if (rank + 1 == program.ranks && step % 2 == 1) engine.Put(last, 1.25L);
    engine.EndStep();
  }
  engine.Close();
  idle.Close();
}

template <class T>
void Print(std::ostream& out, const std::string& label, const std::vector<T>& values) {
  out << "  " << label << ":";
  for (const T& value : values) out << " " << value;
  out << "\n";
}

template <class T>
void ReadVariable(const Program& program, adios2::Engine& engine, adios2::Variable<T> variable,
                  std::ostream& out) {
  out << variable.Name() << " " << variable.Type() << "\n";
  std::vector<T> values;
  if (variable.ShapeID() == adios2::ShapeID::GlobalValue) {
    engine.Get(variable, values.emplace_back(), adios2::Mode::Sync);
    return Print(out, "value", values);
  }
  const bool global = variable.ShapeID() == adios2::ShapeID::GlobalArray;
  if (global) {
    const Dims shape = variable.Shape();
    Print(out, "shape", shape);
    if constexpr (std::is_arithmetic_v<T>) Print<T>(out, "range", {variable.Min(), variable.Max()});
    if (program.Has("ranges")) return;
    Dims start(shape.size());
    Dims count = shape;
    start.back() = shape.back() * program.rank / program.ranks;
    count.back() = shape.back() * (program.rank + 1) / program.ranks - start.back();
    variable.SetSelection({start, count});
    if (count.back() > 0) engine.Get(variable, values);
    engine.PerformGets();
    Print(out, "my part", values);
  }
  if (variable.Name() == "owned") return;
  for (const auto& block : engine.BlocksInfo(variable, engine.CurrentStep())) {
    variable.SetBlockSelection(block.BlockID);
    engine.Get(variable, values, adios2::Mode::Sync);
    Print(out, "block of rank " + std::to_string(block.WriterID), values);
    if (!program.Has("column-major")) Print(out, "count", variable.Count());
  }
}

void Read(const Program& program) {
  adios2::IO io = program.Io();
  adios2::Engine engine = io.Open(program.words[0], adios2::Mode::Read);
  std::ofstream out(program.words[1] + std::to_string(program.rank));
  while (engine.BeginStep() == adios2::StepStatus::OK) {
    out << "step " << engine.CurrentStep() << "\n";
    for (const auto& [name, about] : io.AvailableAttributes()) {
      out << name << " " << about.at("Type") << " " << about.at("Value") << "\n";
    }
    for (const auto& [name, about] : io.AvailableVariables(true)) {
#define READ_IF(T)                                   \
  if (io.VariableType(name) == adios2::GetType<T>()) \
    ReadVariable(program, engine, io.InquireVariable<T>(name), out);
      ADIOS2_FOREACH_STDTYPE_1ARG(READ_IF)
#undef READ_IF
    }
    std::vector<double> framed(16, -1);
    if (auto field = io.InquireVariable<double>("ocean/temp")) {
      field.SetSelection({{1, 1}, {2, 2}});
      field.SetMemorySelection({{1, 2}, {4, 4}});
      engine.Get(field, framed.data());
    }
    std::vector<std::int64_t> corner(2);
    if (auto particles = io.InquireVariable<std::int64_t>("particles")) {
      engine.Get(particles, corner.data(),
                 adios2::Selection::Block(0).SetBoundingBox({0, 1}, {2, 1}));
    }
    engine.EndStep();
    Print(out, "framed", framed);
    Print(out, "corner", corner);
  }
  engine.Close();
}

// Does the unsupported or mistaken thing that the argument names.
void Misuse(const Program& program) {
  adios2::IO io = program.Io();
  const bool reads = program.Has("outside") || program.Has("steps") || program.Has("block");
  adios2::Engine engine =
      io.Open(program.words[0], reads ? adios2::Mode::Read : adios2::Mode::Write);
  engine.BeginStep();
  std::vector<double> values(100);
  const std::size_t more = program.Has("disagree") ? program.rank : 0;
  auto field = reads ? io.InquireVariable<double>("ocean/temp")
               : program.Has("joined")
                   ? io.DefineVariable<double>("field", {adios2::JoinedDim}, {}, {4})
                   : io.DefineVariable<double>("field", {9 + more}, {program.rank}, {4});
  if (program.Has("outside")) field.SetSelection({{0, 0}, {1, kColumns + 1}});
  if (program.Has("steps")) field.SetStepSelection({0, 2});
  if (program.Has("block")) field.SetBlockSelection(99);
  if (program.Has("span")) engine.Put(field);
  reads ? engine.Get(field, values.data()) : engine.Put(field, values.data());
  engine.EndStep();
  engine.Close();
}

// `STREAM MIB STEPS`: each writer has a slab of rows, and each reader one of columns.
void Time(const Program& program, bool writes) {
  constexpr std::size_t kRow = 4096;
  adios2::IO io = program.Io();
  adios2::Engine engine =
      io.Open(program.words[0], writes ? adios2::Mode::Write : adios2::Mode::Read);
  const std::size_t rows = std::stoul(program.words[1]) * (1U << 20U) / kRow / sizeof(double);
  const std::size_t steps = std::stoul(program.words[2]);
  std::vector<double> values(writes ? rows * kRow : 0);
  auto field = writes ? io.DefineVariable<double>("field", {rows * program.ranks, kRow},
                                                  {rows * program.rank, 0}, {rows, kRow})
                      : adios2::Variable<double>();
  auto began = std::chrono::steady_clock::now();
  for (std::size_t step = 0; step < steps && engine.BeginStep() == adios2::StepStatus::OK; ++step) {
    if (writes) {
      std::ranges::fill(values, static_cast<double>(step));
      engine.Put(field, values.data());
    } else {
      field = io.InquireVariable<double>("field");
      field.SetSelection(
          {{0, kRow / program.ranks * program.rank}, {field.Shape()[0], kRow / program.ranks}});
      engine.Get(field, values);
    }
    engine.EndStep();
    if (!writes && std::ranges::count(values, static_cast<double>(step)) != std::ssize(values)) {
      throw std::runtime_error("wrong values");
    }
    if (step == 0) began = std::chrono::steady_clock::now();
  }
  const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - began;
  if (program.rank == 0 && !writes)
    std::cout << took.count() / static_cast<double>(steps - 1) << " ms a step\n";
  engine.Close();
}

}  // namespace

int main(int argc, char** argv) {
  int threads = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &threads);
  const std::vector<std::string> words(argv, argv + argc);
  const std::string& role = words.at(2);
  MPI_Comm own = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, role.ends_with("read") ? 1 : 0, 0, &own);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(own, &rank);
  MPI_Comm_size(own, &ranks);
  try {
    adios2::ADIOS adios(words[1], own);
    const Program program{adios,
                          static_cast<std::size_t>(rank),
                          static_cast<std::size_t>(ranks),
                          {words.begin() + 3, words.end()}};
    if (role == "write") Write(program);
    if (role == "read") Read(program);
    if (role == "misuse") Misuse(program);
    if (role.starts_with("time")) Time(program, role == "time-write");
  } catch (const std::exception& error) {
    std::cerr << error.what() << "\n";
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
