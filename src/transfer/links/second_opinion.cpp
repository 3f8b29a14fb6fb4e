#include "transfer/links/second_opinion.h"

#include "base/codec.h"

namespace sluice::transfer {
namespace {

class SecondOpinion final : public Transfer, public Call {
 public:
  explicit SecondOpinion(DataPath::OnShunning done)
      : Call(wire::ReadNotice{}), done_(std::move(done)) {}

 private:
  io::Landing Land(std::size_t bytes) override {
    notice_.resize(bytes);
    return {notice_};
  }
  void OnAnswer(const Answer& answer) override {
    if (!answer) return std::exchange(done_, nullptr)(std::nullopt);
    if (!Succeeded(answer)) notice_.clear();
    std::exchange(done_, nullptr)(Decode<wire::Shunning>(notice_).value_or(wire::Shunning{}));
  }

  DataPath::OnShunning done_;
  Bytes notice_;
};

}  // namespace

std::unique_ptr<Transfer> StartSecondOpinion(Links& links, NodeId doubted,
                                             DataPath::OnShunning done) {
  const std::optional<NodeId> witness = links.WitnessTo(doubted);
  if (!witness) return nullptr;
  auto call = std::make_unique<SecondOpinion>(std::move(done));
  links.Ask(*witness, *call);
  return call;
}

}  // namespace sluice::transfer
