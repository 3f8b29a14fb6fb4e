// See ranks.c.
#include <sluice/mpi.h>
#include <sluice/together.h>

#include <array>
#include <iostream>
#include <numeric>

namespace {

sluice::Status Write(const sluice::Writer& writer, std::int32_t own, std::uint32_t participants) {
  const sluice::Declaration layout{
      {{"a", sluice::DType::kInt32, {participants}}}, participants, {{"g", participants}}};
  const sluice::Box box{{static_cast<std::uint64_t>(own)}, {1}};
  const std::array pieces{sluice::Source{"a", box, sluice::DType::kInt32, &own}};
  return writer.Put(0, layout, pieces).and_then([&] { return writer.Close(); });
}

sluice::Result<int> Sum(const sluice::OpenStep& step) {
  std::vector<std::int32_t> all(step.declaration().participants);
  const std::array pieces{
      sluice::Target{"a", {{0}, {all.size()}}, sluice::DType::kInt32, all.data()}};
  return step.Get(pieces).and_then([&] { return step.Release(); }).map([&] {
    return std::reduce(all.begin(), all.end());
  });
}

}  // namespace

int main(int count, char** words) {
  MPI_Init(&count, &words);
  const sluice_ranks ranks = sluice_ranks_of(MPI_COMM_WORLD);
  const std::uint32_t participants = std::stoul(words[2]);
  const auto client = sluice::Client::Connect({.connect_timeout = std::chrono::seconds(5)});
  const sluice::Result<int> sum =
      sluice::OpenWriterTogether(client, words[1], ranks)
          .and_then([&](const sluice::Writer& writer) {
            return Write(writer, static_cast<std::int32_t>(ranks.rank), participants);
          })
          .and_then([&]() -> sluice::Result<int> {
            if (participants != ranks.size) return 0;
            return sluice::OpenReaderTogether(client, words[1], "g", ranks)
                .and_then([](const sluice::Reader& reader) { return reader.Next(); })
                .and_then(Sum);
          });
  std::cout << (sum ? "0 " + std::to_string(*sum) + '\n'
                    : std::to_string(static_cast<int>(sum.error().code)) + ' ' +
                          sum.error().message + '\n');
  return MPI_Finalize();
}
