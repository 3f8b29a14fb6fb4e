#include "client/put_calls.h"

#include "client/writing/draft.h"

namespace sluice::client {

Call<void>::Hooks HooksOfStartedPut(const WriterHandle& writer,
                                    std::shared_ptr<UnsavedPuts::Notice> notice) {
  const auto on_error = [&writer, notice](Driver& driver, const Error& error) {
    driver.Tell([state = writer.state, notice, error](Session& /*session*/) {
      state->unsaved.NoteSeen(*notice, error);
    });
  };
  return {.on_error = on_error, .notice = std::move(notice)};
}

Pending<void> StartPutCall(const std::shared_ptr<WriterHandle>& writer, Mode mode, Timeout timeout,
                           PutCall call, std::uint64_t buffer) {
  // No seal passes a failed add, even if its caller has seen the error.
  const bool is_noted = mode != Mode::kBlocking || call.draft;
  auto notice = is_noted ? std::make_shared<UnsavedPuts::Notice>() : nullptr;
  if (call.draft) notice->of_draft = call.draft->refusal;
  Call<void>::Hooks hooks = notice ? HooksOfStartedPut(*writer, notice) : Call<void>::Hooks();
  if (buffer > 0) {
    hooks.buffer = call.buffer = std::make_shared<PutBuffer>(buffer);
    hooks.repeat = [writer, call](Timeout timeout) {
      return StartPutCall(writer, Mode::kBlocking, timeout, call).Wait();
    };
  }
  call.notice = std::move(notice);
  return Call<void>::Start(
      writer, mode, timeout,
      [state = writer->state, call = std::move(call)](Session& session, Tries& tries) mutable {
        return call.draft ? session.PutToDraft(tries, state, std::move(call))
                          : session.Put(tries, state, std::move(call));
      },
      std::move(hooks));
}

}  // namespace sluice::client
