// A draft's calls on the loop. See draft.h.
#include "client/writing/cutting.h"
#include "client/writing/draft.h"
#include "client/writing/settling.h"
#include "client/writing/writing.h"

namespace sluice::client {
namespace {

// Tells a draft how one of its calls has ended, also if that is cut short.
class DraftCall {
 public:
  explicit DraftCall(const PutCall& call)
      : draft_(call.draft), call_(call.buffer ? call : PutCall{.seal = call.seal}) {
    draft_->NoteBegun(call_);
  }
  DraftCall(const DraftCall&) = delete;
  DraftCall& operator=(const DraftCall&) = delete;
  ~DraftCall() {
    io::Survive([this] { draft_->NoteEnded(std::move(call_), outcome); });
  }

  std::optional<Status> outcome;

 private:
  std::shared_ptr<DraftState> draft_;
  PutCall call_;
};

}  // namespace

void Writing::Enrol(WriterState& writer, const std::shared_ptr<DraftState>& draft) {
  if (draft->retired) return;
  const std::shared_ptr<DraftState> earlier = writer.drafts[draft->step()];
  if (earlier && earlier != draft) {
    earlier->End({Code::kInvalidArgument, "a later draft of its step has taken this one's place"});
    Retire(writer, *earlier);
  }
  writer.drafts[draft->step()] = draft;
}

void Writing::Retire(WriterState& writer, DraftState& draft) {
  if (std::exchange(draft.retired, true)) return;
  draft.NoteUnsavedIn(writer.unsaved);
  draft.NoteUnmadeIn(writer);
  std::erase_if(writer.drafts, [&](const auto& entry) { return entry.second.get() == &draft; });
}

Steps<void> Writing::PutToDraft(Tries& tries, WriterPtr writer, PutCall call) {
  const std::shared_ptr<DraftState> draft = call.draft;
  const bool seals = call.seal;
  Enrol(*writer, draft);
  tries.Concern(writer->stream, call.step);
  // Another thread's seal may have overtaken an add, which would succeed once it was copied.
  if (Status may = seals ? draft->Standing() : draft->TakesMore(); !may) {
    if (!IsStepOver(may.error())) co_return may;
    std::ignore = KeepFixed(*writer, call);  // The later steps need them.
    co_return Settlement(*writer, call).With(may);
  }
  DraftCall running(call);
  auto putting = Put(tries, writer, std::move(call));
  const Status put = co_await putting;
  running.outcome = put;
  if (put && seals) Retire(*writer, *draft);
  co_return put;
}

Steps<void> Writing::Announce(Tries& tries, WriterPtr writer, std::shared_ptr<DraftState> draft) {
  Enrol(*writer, draft);
  tries.Follow(writer->errand);
  PutCall call = DraftState::CallOf(draft, {}, false);
  call.notice = std::make_shared<UnsavedPuts::Notice>();
  call.tries = &tries;
  Turn turn(loop_, *writer, &call);
  co_await turn.reached;
  call.contents = draft->FirstContents();
  if (!call.contents || writer->ended) co_return Status();
  const Attendance::Call attending(attendance_, writer->token, call.step);
  for (;;) {
    auto begun = Begin(tries, *writer, call, std::nullopt);
    const Result<wire::Grant> grant = co_await begun;
    if (grant || writer->queue.size() > 1) co_return Status();
    const bool again = co_await tries.Retry(grant.error());
    if (!again) co_return Status();
  }
}

Steps<void> Writing::SaveHeld(Tries& tries, WriterState& writer, Turn& turn, DraftState& draft) {
  // Those that come meanwhile wait for the next call, or each would leave as soon as it came.
  for (const std::uint64_t end = draft.adds();;) {
    if (Status stands = draft.Standing(); !stands) co_return stands;
    const std::vector<PutCall*> first = draft.Unsaved(1);
    if (first.empty() || first.front()->serial >= end) co_return Status();
    PutCall& add = *first.front();
    if (add.bundle && (add.alone || add.bundle->size() == 1)) {
      draft.FreeSaved(writer.unsaved);
      draft.Unbundle();
      continue;
    }
    add.waits_since = add.refused_since = std::nullopt;
    turn.ActFor(&add);
    Status saved;
    {
      Settlement settled(writer, add);
      saved = co_await Save(tries, writer, turn, add);
      saved = settled.With(std::move(saved));
    }
    turn.ActFor(nullptr);
    if (add.bundle && !saved && !IsRetryable(saved.error().code)) {
      add.alone = true;
      continue;
    }
    if (saved) add.saved = true;
    if (!saved && IsRefusalForGood(saved.error())) {
      add.valid = saved;
      draft.End(saved.error());
    }
    draft.FreeSaved(writer.unsaved);
    if (!saved) co_return saved;
  }
}

}  // namespace sluice::client
