#include "directory/host.h"

#include "base/codec.h"
#include "transfer/links/consultation.h"

namespace sluice::directory {
namespace {

constexpr Duration kSweepPeriod = transfer::kConsultationPatience / 5;
// Bands ask for a share at about the same time. Readers come as the step opens, or much later.
constexpr Duration kShareKeptFor = 2s;
constexpr Duration kBandKeptFor = 2min;
constexpr std::size_t kMostKept = 2 * kMostParts + 64;

constexpr std::uint64_t kMostWaitingBytes = 512 * kKiB;
constexpr std::uint64_t kBytesToWait = 256;

auto NameOfPart(const Question& question) {
  return std::tuple(question.subject.cut, question.subject.parts, question.of, question.part);
}

}  // namespace

struct Host::Kept {
  [[nodiscard]] bool Expired(Instant now) const {
    const bool is_band = part && first.of == Question::Of::kBand;
    return made && now - used_at > (is_band ? kBandKeptFor : kShareKeptFor);
  }
  // Another step that is cut alike may still have its tables.
  [[nodiscard]] bool Serves(const Question& question) const {
    return NameOfPart(first) == NameOfPart(question) &&
           (part || (first.subject.stream == question.subject.stream &&
                     first.subject.step == question.subject.step));
  }

  Question first;  // That was asked of it.
  Instant used_at{};
  std::optional<Part> part{};  // None if the making has failed.
  std::optional<io::Coroutine<Status>> making{};
  std::optional<Status> made{};
  std::vector<Asked> waiting{};
};

Host::Host(io::Loop& loop, wire::Credentials credentials, Hooks hooks)
    : loop_(loop),
      hooks_(std::move(hooks)),
      path_(transfer::DataPath::Create(loop, std::move(credentials))) {}

Host::~Host() = default;

void Host::SetMap(ClusterMap map) {
  loop_.Post([this, map = std::move(map)] { path_->SetMap(map); });
}

void Host::Ask(Bytes question, std::function<void(Body)> done) {
  loop_.Post([this, asked = Asked{std::move(question), std::move(done)}]() mutable {
    Serve(std::move(asked));
  });
}

void Host::Serve(Asked asked) {
  const Result<Question> question = Decode<Question>(asked.question);
  if (!question || question->part >= question->subject.parts ||
      question->subject.parts > kMostParts) {
    return Reply(asked, {Error{Code::kInvalidArgument, "the question makes no sense"}});
  }
  auto kept = std::ranges::find_if(kept_, [&](const Kept& one) { return one.Serves(*question); });
  if (kept == kept_.end()) {
    kept = kept_.insert(kept, Kept{{question->subject, question->of, question->part}});
  }
  // A failure is remembered only so that a crowd of readers does not have it repeated for each.
  if (kept->made && !*kept->made) return Reply(asked, {kept->made->error()});
  kept_.splice(kept_.end(), kept_, kept);
  kept->used_at = loop_.Now();
  if (kept->made) return Reply(asked, kept->part.value().AnswerTo(*question));

  if (waiting_bytes_ < kMostWaitingBytes) {
    waiting_bytes_ += asked.question.size() + kBytesToWait;
    kept->waiting.push_back(std::move(asked));
  } else {
    asked.done(nullptr);
  }
  if (!kept->making) Begin(*kept, *question);
}

void Host::Begin(Kept& kept, const Question& question) {
  SweepLater();
  Part& part = kept.part.emplace(std::bind_front(&Host::MakeRoom, this, question.subject.cut));
  kept.making.emplace(Make(part, question))
      .Start(std::bind_front(&Host::OnMade, this, std::ref(kept)));
}

io::Coroutine<Status> Host::Make(Part& part, Question question) {
  if (Status room = MakeRoom(question.subject.cut); !room) co_return room;
  if (question.of == Question::Of::kBand) {
    auto making = part.MakeBand(*path_, question.subject, question.part);
    co_return co_await making;
  }
  io::Signal<Result<ShareSources>> located;
  hooks_.locate(question.subject, question.part, located.Setter());
  Result<ShareSources> sources = co_await located;
  if (!sources) co_return Fail(sources.error());
  auto making = part.MakeShare(*path_, *std::move(sources));
  co_return co_await making;
}

void Host::OnMade(Kept& kept, Status made) {
  kept.making.reset();
  if (!made) kept.part.reset();
  kept.made = std::move(made);
  kept.used_at = loop_.Now();
  for (Asked& asked : std::exchange(kept.waiting, {})) {
    waiting_bytes_ -= asked.question.size() + kBytesToWait;
    Serve(std::move(asked));
  }
}

void Host::Reply(const Asked& asked, const Answer& answer) const {
  const Bytes reply = transfer::SealAnswer(asked.question, Encode(answer));
  if (reply.size() > wire::kMaxDataBodyBytes) {
    return Reply(asked, {Error{Code::kTooLarge, "too many index lists have one index"}});
  }
  const Body body = hooks_.try_take(reply.size());
  if (body) std::ranges::copy(reply, body->begin());
  asked.done(body);
}

Status Host::MakeRoom(const Digest& cut) {
  const auto bytes_of = [](const Kept& kept) { return kept.part ? kept.part->bytes() : 0; };
  std::uint64_t bytes = 0;
  for (const Kept& kept : kept_) bytes += bytes_of(kept);
  const auto fits = [&] { return bytes <= room_ && kept_.size() <= kMostKept; };
  for (auto kept = kept_.begin(); kept != kept_.end() && !fits();) {
    const bool goes = kept->made && kept->first.subject.cut != cut;
    if (goes) bytes -= bytes_of(*kept);
    kept = goes ? kept_.erase(kept) : std::next(kept);
  }
  bytes_ = bytes;
  hooks_.on_use(std::min<std::uint64_t>(bytes, room_));
  if (fits()) return {};
  return Fail(Code::kTooLarge, "a node has no memory for its part of the index lists");
}

void Host::SweepLater() {
  if (kept_.empty() || std::exchange(sweeping_, true)) return;
  loop_.After(kSweepPeriod, [this] {
    sweeping_ = false;
    kept_.remove_if([now = loop_.Now()](const Kept& kept) { return kept.Expired(now); });
    std::ignore = MakeRoom({});
    // So that they can tell a node that is at work from one that hangs.
    for (Kept& kept : kept_) {
      for (const Asked& asked : std::exchange(kept.waiting, {})) asked.done(nullptr);
    }
    waiting_bytes_ = 0;
    SweepLater();
  });
}

}  // namespace sluice::directory
