#include "transfer/links/consultation.h"

#include <bit>

namespace sluice::transfer {
namespace {

constexpr Duration kAskAgainAfter = 10ms;

using Seal = std::array<std::byte, sizeof(Checksum)>;

Seal SealOf(ByteView question, ByteView answer) {
  return std::bit_cast<Seal>(HashOf(ChecksumOf(question), ChecksumOf(answer)));
}

class Consultation final : public Transfer, public Call {
 public:
  Consultation(io::Loop& loop, Links& links, ConsultJob job, DataPath::Done<Bytes> done)
      : Call(wire::AskDirectory{job.question}),
        loop_(loop),
        links_(links),
        job_(std::move(job)),
        done_(std::move(done)) {
    for (std::size_t node = 0; node < links.map().nodes.size(); ++node) {
      if (links.StandingOf(node) != Standing::kRemoved) ring_.push_back(node);
    }
    loop_.Post(timer_->Guard([this] { AskNext(); }));
  }

 private:
  void AskNext() {
    Withdraw();
    if (job_.question.size() > wire::kMaxDataHeadBytes - kKiB) {
      return End(Fail(Code::kTooLarge, "the question is too long for a node"));
    }
    while (tried_ < ring_.size()) {
      node_ = ring_[(job_.seat + tried_++) % ring_.size()];
      if (links_.StandingOf(node_) != Standing::kGood) continue;
      if (job_.passed == 0) return Ask();
      --job_.passed;
    }
    End(Fail(Code::kUnavailable, "no node answers"));
  }

  void Ask() {
    reply_.clear();
    links_.Ask(node_, *this);
    After(kConsultationPatience, &Consultation::AskNext);
  }

  void After(Duration delay, void (Consultation::*then)()) {
    timer_ = std::make_unique<io::Lifetime>();
    loop_.After(delay, timer_->Guard(std::bind_front(then, this)));
  }

  void End(Result<Bytes> answer) {
    timer_.reset();
    std::exchange(done_, nullptr)(std::move(answer));
  }

  io::Landing Land(std::size_t bytes) override {
    reply_.resize(bytes);
    return {reply_};
  }

  void OnShunned() override { AskNext(); }

  void OnAnswer(const Answer& answer) override {
    if (answer && answer->outcome == wire::DataOutcome::kFailed) {
      return After(kAskAgainAfter, &Consultation::Ask);
    }
    const ByteView reply = reply_;
    const std::size_t length = reply.size() - std::min(reply.size(), sizeof(Seal));
    if (!Succeeded(answer) ||
        !std::ranges::equal(reply.subspan(length), SealOf(job_.question, reply.first(length)))) {
      return AskNext();
    }
    reply_.resize(length);
    End(std::move(reply_));
  }

  io::Loop& loop_;
  Links& links_;
  ConsultJob job_;
  DataPath::Done<Bytes> done_;
  std::vector<NodeId> ring_;
  std::size_t tried_ = 0;
  NodeId node_ = kNoNode;
  Bytes reply_;
  std::unique_ptr<io::Lifetime> timer_ = std::make_unique<io::Lifetime>();
};

}  // namespace

Bytes SealAnswer(ByteView question, Bytes answer) {
  const Seal seal = SealOf(question, answer);
  answer.insert(answer.end(), seal.begin(), seal.end());
  return answer;
}

std::unique_ptr<Transfer> StartConsultation(io::Loop& loop, Links& links, ConsultJob job,
                                            DataPath::Done<Bytes> done) {
  return std::make_unique<Consultation>(loop, links, std::move(job), std::move(done));
}

}  // namespace sluice::transfer
