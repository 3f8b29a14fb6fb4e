#include "directory/enquiry.h"

#include "base/codec.h"

namespace sluice::directory {
namespace {

constexpr std::uint32_t kNodesTried = 3;
constexpr std::uint32_t kPartsAtOnce = 16;
constexpr std::size_t kRunsInQuestion = 2048;

auto SenselessAnswer() { return Fail(Code::kSystem, "a node sent lists that make no sense"); }

}  // namespace

io::Coroutine<Result<Answer>> Enquiry::Ask(std::uint32_t part, Question::For what) const {
  return Put({subject_, of_, part, what});
}

io::Coroutine<Result<Answer>> Enquiry::Put(Question question) const {
  const std::uint64_t seat =
      static_cast<std::uint32_t>(subject_.cut.low) + std::uint64_t{question.part};
  for (std::uint32_t passed = 0;; ++passed) {
    io::Signal<Result<Bytes>> replied;
    const auto asking = path_.Consult({Encode(question), seat, passed}, replied.Setter());
    const Result<Bytes> reply = co_await replied;
    if (!reply) co_return Fail(reply.error());
    Result<Answer> answer = Decode<Answer>(*reply);
    if (!answer || !answer->error) co_return answer;
    if (!IsRetryable(answer->error->code) || passed + 1 == kNodesTried) {
      co_return Fail(*answer->error);
    }
  }
}

io::Coroutine<Status> Enquiry::Collect(std::uint32_t part, const Numbering& numbering, Cells cells,
                                       std::uint32_t band,
                                       std::function<Status(Excerpt)> take) const {
  Question question{subject_, of_, part, Question::For::kCells, numbering};
  for (Stretch left = BandOf(numbering, band, parts());;) {
    question.cells = Within(cells, left, kRunsInQuestion);
    if (question.cells.empty()) co_return Status();
    auto asked = Put(question);
    Result<Answer> answer = co_await asked;
    if (!answer) co_return Fail(answer.error());
    const std::int64_t end = question.cells.values().back();
    const auto next = static_cast<std::int64_t>(answer->rest.value_or(end));
    if (answer->excerpts.size() != 1 || next <= left.first || next > end) {
      co_return SenselessAnswer();
    }
    if (Status taken = take(std::move(answer->excerpts.front().second)); !taken) co_return taken;
    left.first = next;
  }
}

io::Coroutine<Status> Enquiry::ForEachPart(
    std::uint32_t first, std::function<io::Coroutine<Status>(std::uint32_t part)> task) const {
  std::uint32_t begun = 0;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): it outlives them.
  const auto work = [&]() -> io::Coroutine<Status> {
    Status done;
    while (done && begun < parts()) {
      auto running = task((first + begun++) % parts());
      done = co_await running;
    }
    co_return done;
  };
  // A band is made only once it is asked for, so all are asked at once. A node spares its memory.
  std::uint32_t working = of_ == Question::Of::kBand ? parts() : std::min(parts(), kPartsAtOnce);
  io::Signal<Status> ended;
  std::vector<io::Coroutine<Status>> workers;
  while (workers.size() < working) workers.push_back(work());
  for (io::Coroutine<Status>& worker : workers) {
    worker.Start([&working, end = ended.Setter()](Status done) {
      if (--working == 0 || !done) end(std::move(done));
    });
  }
  co_return co_await ended;
}

}  // namespace sluice::directory
