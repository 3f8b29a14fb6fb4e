// The step hand-off through ADIOS2: the SST engine over TCP, or BP5 files. Producers are the low
// ranks.
#include <adios2.h>
#include <mpi.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <filesystem>

#include "handoff.h"

namespace peers {
namespace {

constexpr const char* kField = "field";

void PutSlice(const Shape& shape, int producer, adios2::Engine& engine,
              adios2::Variable<std::uint64_t>& field, Words data) {
  for (std::size_t at = 0; at < shape.slice; at += shape.chunk) {
    field.SetSelection({{producer * shape.slice + at}, {shape.chunk}});
    engine.Put(field, data.data() + at);
  }
}

void GetPart(const Shape& shape, int consumer, adios2::IO& io, adios2::Engine& engine, Words data) {
  if (engine.BeginStep() != adios2::StepStatus::OK) Die("the stream ended early");
  auto field = io.InquireVariable<std::uint64_t>(kField);
  field.SetSelection({{consumer * shape.part}, {shape.part}});
  engine.Get(field, data.data());
}

// SST leaves Nagle's algorithm on, which costs about 40 ms a step, and has no setting for it.
// Its data connections open at the first read, so this waits for the end of the warm-up.
void DisableNagle() {
  const int on = 1;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    setsockopt(std::stoi(file.path().filename()), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  }
}

// Promises that every step has the same pattern, so that SST may push data early.
bool LocksPattern() { return Setting("LOCK") == "1"; }

void WriteStream(const Job& job, int producer, adios2::IO& io) {
  adios2::Engine engine = io.Open("stream", adios2::Mode::Write);
  auto field = io.InquireVariable<std::uint64_t>(kField);
  job.Produce(
      producer,
      [&](int step, Words data) {
        engine.BeginStep();
        PutSlice(job.shape(), producer, engine, field, data);
        if (step == 0 && LocksPattern()) engine.LockWriterDefinitions();
        engine.EndStep();
      },
      DisableNagle);
  engine.Close();
}

void ReadStream(const Job& job, int consumer, adios2::IO& io) {
  adios2::Engine engine = io.Open("stream", adios2::Mode::Read);
  job.Consume(
      consumer,
      [&](int step, Words data) {
        GetPart(job.shape(), consumer, io, engine, data);
        if (step == 0 && LocksPattern()) engine.LockReaderSelections();
        engine.EndStep();
      },
      DisableNagle);
  engine.Close();
}

// One file a step, so that it can be freed. Files have no flow control: the first rank of each
// side tells the other's when a file is written or removed.
std::string FileOf(int step) { return "step" + std::to_string(step) + ".bp"; }

void Tell(int rank) { MPI_Send(nullptr, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD); }

void AwaitWord(int from_rank, bool listens, MPI_Comm side) {
  if (listens) MPI_Recv(nullptr, 0, MPI_BYTE, from_rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(side);
}

void WriteFiles(const Job& job, int producer, adios2::IO& io, MPI_Comm side) {
  const int first_consumer = job.shape().producers;
  auto field = io.InquireVariable<std::uint64_t>(kField);
  job.Produce(producer, [&](int step, Words data) {
    if (step >= kQueueLimit) AwaitWord(first_consumer, producer == 0, side);
    adios2::Engine engine = io.Open(FileOf(step), adios2::Mode::Write);
    engine.BeginStep();
    PutSlice(job.shape(), producer, engine, field, data);
    engine.EndStep();
    engine.Close();
    MPI_Barrier(side);
    if (producer == 0) Tell(first_consumer);
  });
}

void ReadFiles(const Job& job, int consumer, adios2::IO& io, MPI_Comm side) {
  job.Consume(consumer, [&](int step, Words data) {
    AwaitWord(0, consumer == 0, side);
    adios2::Engine engine = io.Open(FileOf(step), adios2::Mode::Read);
    GetPart(job.shape(), consumer, io, engine, data);
    engine.EndStep();
    engine.Close();
    io.RemoveAllVariables();
    MPI_Barrier(side);
    if (consumer > 0) return;
    std::filesystem::remove_all(FileOf(step));
    if (step + kQueueLimit < job.shape().steps) Tell(0);
  });
}

void RunRank(const Job& job, int rank) {
  const Shape& shape = job.shape();
  const bool produces = rank < shape.producers;
  const bool streams = shape.peer == "sst";
  MPI_Comm side = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, produces ? 1 : 0, rank, &side);
  adios2::ADIOS adios(side);
  adios2::IO io = adios.DeclareIO("handoff");
  io.SetEngine(streams ? "SST" : "BP5");
  io.SetParameters(Setting("ADIOS_PARAMS"));
  if (produces) {
    io.DefineVariable<std::uint64_t>(kField, {shape.producers * shape.slice}, {0}, {shape.chunk});
    streams ? WriteStream(job, rank, io) : WriteFiles(job, rank, io, side);
  } else {
    const int consumer = rank - shape.producers;
    streams ? ReadStream(job, consumer, io) : ReadFiles(job, consumer, io, side);
  }
}

}  // namespace
}  // namespace peers

int main(int argc, char** argv) {
  int rank = 0;
  int thread_level = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const peers::Job job(peers::Shape::Parse({argv + 1, argv + argc}), rank == 0);
  peers::RunRank(job, rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) job.Report();
  MPI_Finalize();
}
