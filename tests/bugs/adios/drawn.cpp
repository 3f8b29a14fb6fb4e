// `adios2_drawn ENGINE FIRST END` runs the programs of those seeds. Each writes a stream and reads
// it back, and every rank lists what it got in the file ENGINE.RANK. It knows nothing of Sluice.
#include <adios2.h>
#include <mpi.h>

#include <fstream>
#include <numeric>
#include <random>

namespace {

using adios2::Dims;

enum class Kind : std::uint8_t { kGlobalArray, kGlobalValue, kLocalArray, kLocalValue };

struct Field {
  std::string name;
  Kind kind;
  std::size_t type;
  Dims shape;
};

std::size_t Elements(const Dims& count) {
  return std::reduce(count.begin(), count.end(), std::size_t{1}, std::multiplies());
}

void WithType(std::size_t type, auto use) {
  const auto among = [&](auto... zeros) { ((type-- == 0 ? use(zeros) : void()), ...); };
  among(std::int16_t{}, std::uint64_t{}, float{}, double{}, 0.0L, std::complex<double>{});
}
constexpr std::size_t kTypes = 6;

// All ranks draw the same numbers, and each acts on those that are for it.
class Program {
 public:
  Program(int seed, std::ostream& out) : random_(seed), out_(out) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks_);
    for (std::size_t count = 1 + Below(6); fields_.size() < count;) {
      Dims shape(1 + Below(3));
      for (std::size_t& length : shape) length = 1 + Below(6);
      fields_.push_back({"v" + std::to_string(fields_.size()),
                         Below(2) == 0 ? Kind::kGlobalArray : Kind(Below(4)), Below(kTypes),
                         shape});
    }
  }

  void Write(adios2::IO io, const std::string& stream, bool has_halos) {
    has_halos_ = has_halos;
    io_ = io;
    engine_ = io.Open(stream, adios2::Mode::Write);
    for (std::size_t left = 1 + Below(3); left-- > 0;) {
      engine_.BeginStep();
      if (Below(2) == 0) io.DefineAttribute<std::uint64_t>("note", Below(100), "", "/", true);
      for (const Field& field : fields_) {
        if (Below(5) > 0) WithType(field.type, [&]<class T>(T) { Put<T>(field); });
      }
      engine_.EndStep();
      lent_.clear();
    }
    engine_.Close();
  }

  void Read(adios2::IO io, const std::string& stream) {
    io_ = io;
    random_.seed(random_() + rank_);
    engine_ = io.Open(stream, adios2::Mode::Read);
    while (engine_.BeginStep() == adios2::StepStatus::OK) {
      out_ << '\n' << stream << " step " << engine_.CurrentStep();
      if (const auto note = io.InquireAttribute<std::uint64_t>("note")) List("note", note.Data());
      for (const Field& field : fields_) WithType(field.type, [&]<class T>(T) { Get<T>(field); });
      engine_.EndStep();
      for (const auto& list : std::exchange(lent_, {})) list();
    }
    engine_.Close();
  }

 private:
  std::size_t Below(std::size_t end) { return random_() % end; }
  bool IsMine() { return std::cmp_equal(Below(ranks_), rank_); }
  adios2::Mode AnyMode() { return Below(2) == 0 ? adios2::Mode::Sync : adios2::Mode::Deferred; }

  void List(const std::string& what, const auto& values) const {
    out_ << '\n' << what << ':';
    for (const auto& value : values) out_ << ' ' << value;
  }

  template <class T>
  adios2::Variable<T> Defined(const Field& field) {
    if (const auto known = io_.InquireVariable<T>(field.name)) return known;
    if (field.kind == Kind::kGlobalValue) return io_.DefineVariable<T>(field.name);
    if (field.kind == Kind::kLocalValue)
      return io_.DefineVariable<T>(field.name, {adios2::LocalValueDim});
    if (field.kind == Kind::kLocalArray)
      return io_.DefineVariable<T>(field.name, {}, {}, field.shape);
    return io_.DefineVariable<T>(field.name, field.shape, Dims(field.shape.size()), field.shape);
  }

  template <class T>
  void PutBlock(adios2::Variable<T> variable, std::size_t elements, bool is_mine) {
    const auto values = std::make_shared<std::vector<T>>(elements);
    for (T& value : *values) value = T(static_cast<std::int16_t>(1 + Below(999)));
    const adios2::Mode mode = AnyMode();
    if (is_mine) engine_.Put(variable, values->data(), mode);
    lent_.emplace_back([values] {});
  }

  template <class T>
  void Put(const Field& field) {
    adios2::Variable<T> variable = Defined<T>(field);
    // BP5 may read a global value as 0 unless rank 0 has put it.
    if (field.kind == Kind::kGlobalValue) return PutBlock(variable, 1, IsMine() || rank_ == 0);
    if (field.kind == Kind::kGlobalArray) {
      return PutTiles(variable, Dims(field.shape.size()), field.shape);
    }
    for (int block = 0; block < ranks_; ++block) {
      Dims count = field.kind == Kind::kLocalArray ? field.shape : Dims();
      for (std::size_t& length : count) length = 1 + Below(length);
      if (!count.empty()) variable.SetSelection({{}, count});
      PutBlock(variable, Elements(count), count.empty() ? block == rank_ : IsMine());
    }
  }

  // Some tiles are land, and the others have halos.
  template <class T>
  void PutTiles(adios2::Variable<T> variable, Dims start, Dims count) {
    if (const std::size_t axis = Below(count.size()); count[axis] > 1 && Below(4) > 0) {
      Dims lower = count;
      lower[axis] = 1 + Below(count[axis] - 1);
      PutTiles(variable, start, lower);
      start[axis] += lower[axis];
      count[axis] -= lower[axis];
      return PutTiles(variable, start, count);
    }
    if (Below(6) == 0) return;
    const std::size_t halo = has_halos_ ? Below(2) : 0;
    Dims memory = count;
    for (std::size_t& length : memory) length += 2 * halo;
    variable.SetSelection({start, count});
    variable.SetMemorySelection(halo > 0 ? adios2::Box<Dims>(Dims(count.size(), halo), memory)
                                         : adios2::Box<Dims>());
    PutBlock(variable, Elements(memory), IsMine());
  }

  template <class T>
  void Get(const Field& field) {
    adios2::Variable<T> variable = io_.InquireVariable<T>(field.name);
    if (!variable) return;
    List(field.name + " has the shape",
         field.kind == Kind::kLocalArray ? Dims() : variable.Shape());
    if (field.kind == Kind::kGlobalValue || field.kind == Kind::kLocalValue)
      return GetSelection(variable);
    if constexpr (std::is_arithmetic_v<T>)
      List("extremes", std::array{variable.Min(), variable.Max()});
    for (int boxes = field.kind == Kind::kGlobalArray ? 2 : 0; boxes-- > 0;) {
      adios2::Box<Dims> box;
      for (const std::size_t length : field.shape) {
        box.first.push_back(Below(length) / 2);
        box.second.push_back(length - box.first.back() - Below(length - box.first.back()) / 2);
      }
      variable.SetSelection(box);
      GetSelection(variable);
    }
    const auto blocks = engine_.BlocksInfo(variable, engine_.CurrentStep());
    for (const auto& block : blocks)
      List("block of rank " + std::to_string(block.WriterID), block.Count);
    variable.SetBlockSelection(Below(blocks.size()));
    GetSelection(variable);
  }

  template <class T>
  void GetSelection(adios2::Variable<T> variable) {
    const auto values = std::make_shared<std::vector<T>>(variable.SelectionSize(), T(7777));
    engine_.Get(variable, values->data(), AnyMode());
    lent_.emplace_back([this, values, name = variable.Name()] { List(name, *values); });
  }

  std::mt19937_64 random_;
  std::ostream& out_;
  int rank_ = 0;
  int ranks_ = 0;
  bool has_halos_ = false;
  std::vector<Field> fields_;
  adios2::IO io_;
  adios2::Engine engine_;
  std::vector<std::function<void()>> lent_;  // They keep the memory of the step's calls.
};

}  // namespace

int main(int count, char** arguments) {
  int threads = 0;
  MPI_Init_thread(&count, &arguments, MPI_THREAD_MULTIPLE, &threads);
  const std::vector<std::string> words(arguments, arguments + count);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::ofstream out(words.at(1) + "." + std::to_string(rank));
  for (int seed = std::stoi(words.at(2)); seed < std::stoi(words.at(3)); ++seed) {
    adios2::ADIOS adios(MPI_COMM_WORLD);
    const auto declared = [&](const std::string& name) {
      adios2::IO io = adios.DeclareIO(name, seed % 2 == 0 ? adios2::ArrayOrdering::RowMajor
                                                          : adios2::ArrayOrdering::ColumnMajor);
      io.SetEngine(words[1]);
      io.SetParameters(
          {{"PluginName", "Sluice"}, {"PluginLibrary", "sluice_adios2"}, {"EndOfStream", "Close"}});
      return io;
    };
    Program program(seed, out);
    // In a put from C++, BP5 takes a memory selection for row-major whatever the IO says.
    program.Write(declared("out"), "seed" + std::to_string(seed), seed % 2 == 0);
    MPI_Barrier(MPI_COMM_WORLD);
    program.Read(declared("in"), "seed" + std::to_string(seed));
  }
  MPI_Finalize();
}
