#include "step_finder.h"

#include <thread>

#include "base/text.h"
#include "catalog.h"
#include "client/archive_calls.h"

namespace sluice::adios {
namespace {

using Clock = std::chrono::steady_clock;

Timeout LeftOf(Timeout timeout, Instant began) {
  const auto spent = std::chrono::floor<Timeout>(Clock::now() - began);
  return timeout == kForever ? kForever : std::max(timeout - spent, Timeout());
}

// The run does not have this group, has retired it, or has none of its arrays.
bool IsRefusal(Code code) {
  return code == Code::kInvalidArgument || code == Code::kAborted || code == Code::kNoSuchArray;
}

}  // namespace

StepFinder::StepFinder(std::string stream, Settings settings, bool is_part_of_job)
    : stream_(std::move(stream)),
      settings_(std::move(settings)),
      is_part_of_job_(is_part_of_job),
      patience_(Connect()),
      reader_(OpenReader()),
      observer_(Must(patience_.client.OpenObserver(stream_))) {}

Patience StepFinder::Connect() const {
  if (settings_.groups.size() != 1) Refuse("a reader's parameter Group must name one group");
  return {Must(Client::Connect({settings_.cluster_file, settings_.open_timeout})),
          settings_.open_timeout};
}

Reader StepFinder::OpenReader() const {
  return Must(client::ArchiveCalls(patience_.client)
                  .OpenReader(stream_, {settings_.groups.front(), 0}, {.ranks = 1},
                              {.may_share_job = is_part_of_job_}));
}

// Every rank does so, since only a reader that is opened afterwards states the group's size.
void StepFinder::Subscribe() {
  if (!settings_.subscription) return;
  Must(patience_.client.Subscribe(stream_, settings_.groups.front(), *settings_.subscription,
                                  std::max(patience_.for_cluster, kLeastPatience)));
  reader_ = OpenReader();
}

void StepFinder::Unsubscribe() const {
  if (!settings_.unsubscribes) return;
  Must(patience_.client.Unsubscribe(stream_, settings_.groups.front(),
                                    std::max(patience_.for_cluster, kLeastPatience)));
}

// The command may have subscribed the group, so the settings do not show whether it skips.
Result<std::vector<StepRange>> StepFinder::SkippedAtEnd() const {
  return reader_.Skipped(std::max(patience_.for_cluster, kLeastPatience));
}

Result<std::optional<Bytes>> StepFinder::TakeLeftAttributes() {
  if (has_read_ || has_taken_attributes_) return std::nullopt;
  const Result<wire::StreamImage> image =
      client::ArchiveCalls(patience_.client)
          .Read({stream_, 0}, std::max(patience_.for_cluster, kLeastPatience));
  if (!image) return Fail(image.error());
  has_taken_attributes_ = image->parting_note.has_value();
  if (!image->parting_note || !image->parting_note->empty()) return image->parting_note;
  return Fail(
      Code::kTooLarge,
      "stream {} has ended with attributes and no step, and the cluster had no room to keep "
      "them. Have its writer call BeginStep and EndStep",
      Quoted(stream_));
}

Result<OpenStep> StepFinder::Next(Timeout timeout) {
  const Instant began = Clock::now();
  if (!writer_due_) writer_due_ = began + settings_.open_timeout;
  for (bool asked_again = false;;) {
    const Timeout left = LeftOf(timeout, began);
    Result<OpenStep> next = NextPastRewinds(left);
    if (next) {
      has_read_ = true;
      reached_ = next->step() + 1;
      return next;
    }
    const Code code = next.error().code;
    // A program that ends on the exception has no other way to say so. If this fails, it is only
    // told again.
    if (code == Code::kRewound || code == Code::kDataLost) {
      std::ignore = reader_.Confirm(settings_.open_timeout);
    }
    if (has_read_) return next;
    if (Clock::now() >= *writer_due_) {
      return code == Code::kEndOfStream ? Fail(JudgeEnd(next.error())) : next;
    }
    if (!IsOfEndedRun(code)) {
      // The new run may have begun between that answer and the status.
      if (!IsRefusal(code) || std::exchange(asked_again, true)) return next;
      continue;
    }
    if (left == Timeout()) return Fail(Code::kNotYet, "the writer has not begun");
    std::this_thread::sleep_for(std::min(left, kPollPeriod));
  }
}

// A run that has put no step ends as any other does.
Error StepFinder::JudgeEnd(const Error& end) {
  if (has_waited_) return end;
  const Result<wire::StreamImage> image =
      client::ArchiveCalls(patience_.client)
          .Read({stream_, 0}, std::max(patience_.for_cluster, kLeastPatience));
  if (!image) return image.error();
  if (image->end == 0) return end;
  writer_due_.reset();
  return {Code::kConflict,
          fmt::format("no writer has opened stream {} within OpenTimeoutSecs. Its last run ended "
                      "before this reader began, and left no step for group {}. Start the writer "
                      "first, or raise that parameter",
                      Quoted(stream_), Quoted(settings_.groups.front()))};
}

bool StepFinder::IsOfEndedRun(Code code) const {
  if (code == Code::kEndOfStream || code == Code::kProducerLost) return true;
  if (!IsRefusal(code)) return false;
  // A live run has the same answers.
  const Result<ClusterStatus> status =
      patience_.client.GetStatus(std::max(patience_.for_cluster, kLeastPatience));
  if (!status) return false;
  const auto stream = std::ranges::find(status->streams, stream_, &StreamStatus::name);
  return stream == status->streams.end() || stream->closed || stream->lost_count > 0;
}

// A reader that is running hears of every rewind, and a new one only of those that concern its
// group. So where only the ledger knows how far the group had come, a new reader asks it. That
// one's first call does not wait, lest it hear of a later rewind.
Result<OpenStep> StepFinder::NextPastRewinds(Timeout timeout) {
  for (const Instant began = Clock::now();;) {
    const bool is_new = !std::exchange(answered_, true);
    Result<OpenStep> next = Ask(is_new ? Timeout() : LeftOf(timeout, began));
    if (next) return next;
    has_waited_ = has_waited_ || next.error().code == Code::kNotYet;
    if (is_new && IsRetryable(next.error().code)) continue;
    if (next.error().code != Code::kRewound) return next;

    const Step first = next.error().step.value_or(0);
    if (first == 0 && !has_read_) {
      reached_ = 0;
    } else if (!reached_ && !is_new) {
      patience_ = Connect();
      reader_ = OpenReader();
      Subscribe();
      answered_ = false;
    } else if (!reached_ || first < *reached_) {
      reached_ = first;
      return next;
    }
  }
}

Result<OpenStep> StepFinder::Ask(Timeout timeout) const {
  if (timeout != kForever) return reader_.Next(timeout);
  return Patiently(patience_, [&](Timeout each) { return reader_.Next(each); });
}

// The step was complete, so only a cluster that is slow to answer is worth a longer wait.
Result<OpenStep> StepFinder::Open(Step step, std::uint64_t fingerprint) const {
  Result<OpenStep> same = observer_.Open(step, kLeastPatience);
  if (!same && same.error().code == Code::kUnavailable) {
    same = observer_.Open(step, std::max(settings_.open_timeout, kDefaultTimeout));
  }
  if (!same || same->fingerprint() == fingerprint) return same;
  return Fail(Code::kRewound, "the writer restarted while step {} was opened", step);
}

}  // namespace sluice::adios
