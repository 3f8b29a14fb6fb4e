// The public Draft. Its rules are in writing/draft.h: this runs the calls that those ask for.
#include <list>

#include "client/put_calls.h"
#include "client/writing/draft.h"

namespace sluice {
namespace client {

struct DraftHandle {
  DraftHandle(std::shared_ptr<WriterHandle> writer, Step step,
              const Result<std::shared_ptr<const Schema>>& schema)
      : writer(std::move(writer)),
        state(std::make_shared<DraftState>(step, this->writer->state->participant,
                                           schema.value_or(nullptr))) {
    if (!schema) state->End(schema.error());
  }
  DraftHandle(const DraftHandle&) = delete;
  DraftHandle& operator=(const DraftHandle&) = delete;
  ~DraftHandle() { Drop(); }

  Status Add(std::span<const Source> given, AddOptions options) {
    const Result<DraftState::Next> next = state->Hold(given);
    // The writer keeps fixed arrays, also those of a step that has ended.
    if (!next && IsStepOver(next.error()))
      return Start(Mode::kBlocking, options.timeout, {given.begin(), given.end()}).Wait();
    if (!next) {
      writer->driver->Tell([writer = writer->state, draft = state](Session& /*session*/) {
        Session::Enrol(*writer, draft);
      });
      return Fail(next.error());
    }
    if (*next == DraftState::Next::kAnnounce) Keep(Announce());
    if (*next == DraftState::Next::kSend) Keep(Start(Mode::kBackground, kDefaultTimeout, {}));
    if (*next != DraftState::Next::kPut) return {};
    std::vector pieces(given.begin(), given.end());
    if (options.buffer == 0)
      return Start(Mode::kBlocking, options.timeout, std::move(pieces)).Wait();
    Pending<void> put =
        Start(Mode::kBackground, options.timeout, std::move(pieces), options.buffer);
    return put.WaitCopied().map([&] { Keep(std::move(put)); });
  }

  Status Seal(Timeout timeout) {
    if (state->sealed()) return {};
    return StartPutCall(writer, Mode::kBlocking, timeout, DraftState::CallOf(state, {}, true))
        .Wait();
  }

  // For what its caller is about to be given.
  Status Show(Status outcome) const {
    if (outcome || !state->WasRefused()) return outcome;
    writer->driver->Tell(
        [writer = writer->state, draft = state, error = outcome.error()](Session& /*session*/) {
          if (!draft->retired) writer->unsaved.NoteSeen(*draft->refusal, error);
        });
    return outcome;
  }

  void Drop() {
    if (writer->driver->Forked()) return;
    state->Drop();
    std::list<Pending<void>> cancelled;
    {
      const std::scoped_lock lock(mutex);
      cancelled.swap(background);
    }
    while (!cancelled.empty()) cancelled.pop_back();
    if (state->sealed()) return;
    writer->driver->Tell([writer = writer->state, draft = state](Session& /*session*/) {
      Session::Retire(*writer, *draft);
    });
  }

  [[nodiscard]] Pending<void> Start(Mode mode, Timeout timeout, std::vector<Source> pieces,
                                    std::uint64_t buffer = 0) const {
    return StartPutCall(writer, mode, timeout, DraftState::CallOf(state, std::move(pieces), false),
                        buffer);
  }
  [[nodiscard]] Pending<void> Announce() const {
    return Call<void>::Start(
        writer, Mode::kBackground, kDefaultTimeout,
        [writer = writer->state, draft = state](Session& session, Tries& tries) {
          return session.Announce(tries, writer, draft);
        });
  }
  // Whatever becomes of such a call, the state knows.
  void Keep(Pending<void> call) {
    const std::scoped_lock lock(mutex);
    background.push_back(std::move(call));
    while (!background.empty() && Call<void>::HasEnded(background.front())) background.pop_front();
  }

  std::shared_ptr<WriterHandle> writer;
  std::shared_ptr<DraftState> state;
  std::mutex mutex;
  std::list<Pending<void>> background;
};

}  // namespace client

Draft Writer::Begin(Step step, const Declaration& declaration) const {
  return Draft(
      std::make_shared<client::DraftHandle>(handle_, step, handle_->SchemaOf(declaration)));
}
Draft Writer::Begin(Step step) const {
  return Draft(std::make_shared<client::DraftHandle>(handle_, step, nullptr));
}

Status Draft::Add(std::span<const Source> pieces, AddOptions options) const {
  try {
    return handle_->Show(handle_->Add(pieces, options));
  } catch (const std::bad_alloc&) {
    handle_->Drop();
    throw;
  }
}
Status Draft::Seal(Timeout timeout) const { return handle_->Show(handle_->Seal(timeout)); }
void Draft::Drop() const { handle_->Drop(); }

}  // namespace sluice
