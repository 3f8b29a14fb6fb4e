#include "client/convoy.h"

#include "client/put_calls.h"
#include "client/writing/bundle.h"

namespace sluice::client {
namespace {

struct Rider : Driver::Outcome<void> {
  UnsavedPuts::Notice notice;
};

std::shared_ptr<UnsavedPuts::Notice> NoticeOf(const std::shared_ptr<Rider>& rider) {
  return {rider, &rider->notice};
}

// Callers join it under the driver's lock, until it stops lingering. From then on it is the loop's.
class Convoy final : public Driver::Group, public std::enable_shared_from_this<Convoy> {
 public:
  Convoy(const WriterHandle& writer, Step step, Timeout timeout, std::shared_ptr<Bundle> bundle)
      : driver_(*writer.driver),
        writer_(writer.state),
        step_(step),
        timeout_(timeout),
        bundle_(std::move(bundle)) {}

  bool Takes(const WriterHandle& writer, Step step, Timeout timeout, const Schema& schema,
             std::span<const Source> pieces) {
    if (riders_.size() == riders_.capacity()) riders_.reserve(4 * riders_.size());
    return writer.state == writer_ && step == step_ && timeout == timeout_ &&
           &schema == bundle_->schema().get() && bundle_->Take(pieces);
  }
  // For the put that its bundle took last.
  void Seat(const std::shared_ptr<Rider>& rider) {
    riders_.push_back(rider);
    rider->group = weak_from_this();
    rider->notice.of_bundle = notice_;
  }

  void Start() override {
    if (riders_.size() == 1) return Part(timeout_, Status());  // It may go as a parcel.
    queued_ = std::make_shared<QueuedBundle>(Bundle::CallOf(bundle_, step_));
    queued_->call.notice = notice_;
    const auto make = [this](Session& session, Tries& tries) {
      return session.PutBundle(tries, writer_, queued_);
    };
    driver_.Begin<void>(shared_from_this(), timeout_, make, [this](Slot& /*own*/) { Disband(); });
  }

  void Disband() override {
    if (ended || !queued_) return;
    const std::shared_ptr<Convoy> self = shared_from_this();
    const Tries* const tries = std::exchange(queued_->call.tries, nullptr);
    const Timeout left = tries != nullptr ? tries->Left() : timeout_;
    driver_.End(*this);
    if (result || queued_->call.saved) {
      for (const std::shared_ptr<Rider>& rider : riders_) {
        rider->result = {};
        driver_.End(*rider);
      }
    } else {
      const bool is_late = left == Timeout() && IsRetryable(result.error().code);
      const bool counts_down = timeout_ != kDefaultTimeout && timeout_ != kForever;
      Part(counts_down ? left : timeout_, is_late ? result : Status());
    }
    queued_->turn.reset();
  }

 private:
  // Starts each put by itself, where the bundle stands. Unless `verdict` is good, they fail with
  // it.
  void Part(Timeout timeout, const Status& verdict) {
    const bool has_place = queued_ && queued_->turn;
    const auto next = has_place ? std::optional(queued_->turn->next()) : std::nullopt;
    for (std::size_t index = 0; index < riders_.size(); ++index) {
      const auto make = [&](Session& session, Tries& tries) {
        return session.Put(tries, writer_,
                           {.step = step_,
                            .schema = bundle_->schema(),
                            .pieces = {bundle_->PieceAt(index)},
                            .seal = false,
                            .notice = NoticeOf(riders_[index]),
                            .valid = verdict,
                            .serial = has_place ? queued_->call.serial + 1 + index : 0,
                            .ahead_of = next});
      };
      driver_.Begin<void>(riders_[index], timeout, make);
    }
  }

  Driver& driver_;
  WriterPtr writer_;
  Step step_;
  Timeout timeout_;
  std::shared_ptr<Bundle> bundle_;
  std::vector<std::shared_ptr<Rider>> riders_;  // One for each of its puts.
  std::shared_ptr<UnsavedPuts::Notice> notice_ = std::make_shared<UnsavedPuts::Notice>();
  std::shared_ptr<QueuedBundle> queued_;
};

}  // namespace

std::optional<Pending<void>> StartInConvoy(const std::shared_ptr<WriterHandle>& writer, Step step,
                                           const std::shared_ptr<const Schema>& schema,
                                           std::span<const Source> pieces, Timeout timeout) {
  if (pieces.size() != 1 || pieces[0].list) return std::nullopt;
  const auto rider = std::make_shared<Rider>();
  rider->mode = Mode::kLingering;
  const auto join = [&](const std::shared_ptr<Driver::Group>& last) {
    auto convoy = std::static_pointer_cast<Convoy>(last);
    if (!convoy || !convoy->Takes(*writer, step, timeout, *schema, pieces)) {
      std::shared_ptr<Bundle> bundle = Bundle::Of(schema, pieces, Bundle::Memory::kBorrowed);
      convoy =
          bundle ? std::make_shared<Convoy>(*writer, step, timeout, std::move(bundle)) : nullptr;
    }
    if (convoy) convoy->Seat(rider);
    return convoy;
  };
  return Call<void>::Adopt(
      writer, [&] { return writer->driver->LingerInGroup(join) ? rider : nullptr; },
      HooksOfStartedPut(*writer, NoticeOf(rider)));
}

}  // namespace sluice::client
