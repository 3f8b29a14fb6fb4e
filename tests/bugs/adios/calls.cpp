// An ADIOS2 program that knows nothing of Sluice: `adios2_calls XML CALL...` makes the calls that
// `Program` lists. Each is one argument, of words. One that starts with @N is for rank N only.
// Arrays have one axis, and hold doubles. Rank 0 adds its answers to the file XML.out, and any
// rank its exception, since mpiexec garbles the output of a program that aborts.
#include <adios2.h>
#include <mpi.h>
#include <unistd.h>

#include <bit>
#include <cfenv>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <sstream>

namespace {

class Program {
 public:
  Program(const std::string& xml, int rank, std::ostream& out)
      : adios_(xml, MPI_COMM_WORLD), io_(adios_.DeclareIO("io")), rank_(rank), out_(out) {}

  void Call(const std::string& call) {
    words_ = std::istringstream(call);
    std::string name = Word();
    if (name.starts_with("@")) {
      if (std::stoi(name.substr(1)) != rank_) return;
      name = Word();
    }
    calls_.at(name)();
  }

 private:
  template <class T = std::string>
  T Word() {
    T word{};
    words_ >> word;
    return word;
  }
  std::size_t Number() { return Word<std::size_t>(); }
  adios2::Variable<double> Variable() { return io_.InquireVariable<double>(Word()); }

  void Say(const auto& answer) const {
    if (rank_ == 0) out_ << answer << '\n' << std::flush;
  }

  void Open(adios2::Mode mode) { engine_ = io_.Open(Word(), mode, ranks_); }

  // NAME VALUE. A local one is read as an array.
  void PutValue(const adios2::Dims& shape) {
    const std::string name = Word();
    auto variable = io_.InquireVariable<double>(name);
    if (!variable) variable = io_.DefineVariable<double>(name, shape);
    engine_.Put(variable, std::stod(Word()));
  }

  void TryToWrite() {
    try {
      Open(adios2::Mode::Write);
      engine_.Close();
    } catch (const std::runtime_error&) {
      Say("refused");
    }
  }

  // CALL: goes on after its exception, as does a C or Fortran program after an error code.
  void Try() {
    try {
      calls_.at(Word())();
    } catch (const std::exception& error) {
      out_ << "rank " << rank_ << " caught: " << error.what() << '\n' << std::flush;
    }
  }

  // NAME LENGTH START COUNT VALUE. Each value is `slope` more than the one before.
  void Fill(double slope) {
    const std::string name = Word();
    const adios2::Dims shape{Number()};
    const adios2::Dims start{Number()};
    const std::size_t count = Number();
    auto variable = io_.InquireVariable<double>(name);
    if (!variable) variable = io_.DefineVariable<double>(name, shape, start, {count});
    std::vector values(count, Word<double>());
    for (std::size_t at = 1; at < count; ++at) values[at] = values[at - 1] + slope;
    engine_.Put(variable, values.data(), adios2::Mode::Sync);
  }

  void SayResidentBytes() const {
    std::size_t mapped_pages = 0;
    std::size_t resident_pages = 0;
    std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
    Say(resident_pages * getpagesize());
  }

  void GetLater() {
    const adios2::Variable<double> variable = Variable();
    deferred_.assign(variable.SelectionSize(), -1);
    engine_.Get(variable, deferred_.data());
  }

  // NAME LENGTH START VALUE...: a deferred put, from memory that the next put uses again.
  void Put() {
    const std::string name = Word();
    const adios2::Dims shape{Number()};
    const adios2::Dims start{Number()};
    std::size_t count = 0;
    while (words_ >> scratch_.at(count)) ++count;
    auto variable = io_.InquireVariable<double>(name);
    if (!variable) variable = io_.DefineVariable<double>(name, shape, start, {count});
    variable.SetShape(shape);
    variable.SetSelection({start, {count}});
    engine_.Put(variable, scratch_.data());
  }

  void Print(const adios2::Variable<double>& variable) {
    std::vector<double> values(variable.SelectionSize(), -1);
    engine_.Get(variable, values.data(), adios2::Mode::Sync);
    std::ostringstream line;
    for (const double value : values) line << (line.tellp() > 0 ? " " : "") << value;
    Say(line.str());
  }

  bool Begin() {
    if (engine_.BeginStep() == adios2::StepStatus::OK) return true;
    Say("end");
    return false;
  }

  // Prints the variable and the attribute of this name, in every step that is left.
  void PrintAll() {
    for (const std::string name = Word(); Begin(); engine_.EndStep()) {
      if (const auto variable = io_.InquireVariable<double>(name)) Print(variable);
      if (const auto attribute = io_.InquireAttribute<std::string>(name)) Say(attribute.Data()[0]);
    }
  }

  // Whether the handle that was taken first is still the attribute's. If so, prints its value.
  void CheckHandle() {
    const auto attribute = io_.InquireAttribute<std::string>(Word());
    if (!handle_) handle_ = attribute;
    Say(std::bit_cast<void*>(handle_) == std::bit_cast<void*>(attribute) ? handle_.Data()[0] : "");
  }

  adios2::ADIOS adios_;
  adios2::IO io_;
  int rank_;
  MPI_Comm ranks_ = MPI_COMM_WORLD;  // That the next Open is for.
  std::ostream& out_;
  adios2::Engine engine_;
  adios2::Attribute<std::string> handle_;
  std::istringstream words_;
  std::vector<double> scratch_ = std::vector<double>(100);
  std::vector<double> deferred_;

  const std::map<std::string, std::function<void()>> calls_{
      {"write", [this] { Open(adios2::Mode::Write); }},
      {"try-write", [this] { TryToWrite(); }},
      {"append", [this] { Open(adios2::Mode::Append); }},
      {"read", [this] { Open(adios2::Mode::Read); }},
      {"split", [this] { MPI_Comm_split(MPI_COMM_WORLD, rank_ < Word<int>(), 0, &ranks_); }},
      {"cluster", [this] { setenv("SLUICE_CLUSTER", Word().c_str(), 1); }},
      {"value", [this] { PutValue({}); }},
      {"local-value", [this] { PutValue({adios2::LocalValueDim}); }},
      {"max", [this] { Say(Variable().Max()); }},
      {"await-file",
       [this] {
         for (const std::string file = Word(); access(file.c_str(), F_OK) != 0;) usleep(10'000);
       }},
      {"close", [this] { engine_.Close(); }},
      {"begin", [this] { Begin(); }},
      {"not-ready",
       [this] {
         Say(engine_.BeginStep(adios2::StepMode::Read, 0.1F) == adios2::StepStatus::NotReady);
       }},
      {"poll",
       [this] {
         while (engine_.BeginStep(adios2::StepMode::Read, 0.1F) == adios2::StepStatus::NotReady) {
         }
       }},
      {"count", [this] { Say(Variable().Count().at(0)); }},
      {"end", [this] { engine_.EndStep(); }},
      {"between", [this] { Say(engine_.BetweenStepPairs()); }},
      {"put", [this] { Put(); }},
      {"data-write", [this] { engine_.PerformDataWrite(); }},
      {"shape",
       [this] {
         const std::size_t length = Number();
         Variable().SetShape({length});
       }},
      {"attribute",
       [this] {
         const std::string name = Word();
         io_.DefineAttribute(name, Word(), "", "/", true);
       }},
      {"mark",
       [this] {
         const std::string name = Word();
         io_.DefineAttribute(name, std::stod(Word()));
       }},
      {"say",
       [this] {
         const std::string name = Word();
         io_.DefineAttribute(name, Word());
       }},
      {"extremes",
       [this] {
         const auto [least, most] = Variable().MinMax();
         Say(least);
         Say(most);
       }},
      {"get", [this] { Print(Variable()); }},
      {"barrier", [] { MPI_Barrier(MPI_COMM_WORLD); }},
      {"crash", [] { _exit(1); }},
      {"fail", [] { std::exit(1); }},  // NOLINT(*-mt-unsafe)
      {"finalize", [] { MPI_Finalize(); }},
      {"finalize-at-exit", [] { std::ignore = std::atexit([] { MPI_Finalize(); }); }},
      {"float-max", [this] { Say(io_.InquireVariable<float>(Word()).Max()); }},
      {"trap", [] { feenableexcept(FE_INVALID); }},
      {"try", [this] { Try(); }},
      {"fill", [this] { Fill(0); }},
      {"ramp", [this] { Fill(1); }},
      {"resident", [this] { SayResidentBytes(); }},
      {"get-later", [this] { GetLater(); }},
      {"first", [this] { Say(deferred_.front()); }},
      {"last", [this] { Say(deferred_.back()); }},
      {"has", [this] { Say(static_cast<bool>(Variable())); }},
      {"all", [this] { PrintAll(); }},
      {"blocks", [this] { Say(engine_.BlocksInfo(Variable(), engine_.CurrentStep()).size()); }},
      {"block",
       [this] {
         const std::size_t block = Number();
         Variable().SetBlockSelection(block);
       }},
      {"handle", [this] { CheckHandle(); }},
      {"pause",
       [this] {
         Say("paused");
         if (rank_ == 0) std::cin.get();
       }},
  };
};

}  // namespace

int main(int count, char** arguments) {
  int threads = 0;
  MPI_Init_thread(&count, &arguments, MPI_THREAD_MULTIPLE, &threads);
  const std::vector<std::string> words(arguments, arguments + count);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::ofstream out(words.at(1) + ".out", std::ios::app);
  try {
    Program program(words[1], rank, out);
    for (std::size_t call = 2; call < words.size(); ++call) program.Call(words[call]);
  } catch (const std::exception& error) {
    out << "exception: " << error.what() << '\n' << std::flush;
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
