#include "client/put_calls.h"

namespace sluice::client {

Pending<void> StartPutCall(const std::shared_ptr<WriterHandle>& writer, Mode mode, Timeout timeout,
                           PutCall call, std::uint64_t buffer) {
  Call<void>::Hooks hooks;
  if (buffer > 0) {
    hooks.buffer = call.buffer = std::make_shared<PutBuffer>(buffer);
    hooks.repeat = [writer, call](Timeout timeout) {
      return StartPutCall(writer, Mode::kBlocking, timeout, call).Wait();
    };
  }
  // No seal passes a failed add, even if its caller has seen the error.
  if (mode != Mode::kBlocking || call.draft) {
    hooks.notice = call.notice = std::make_shared<UnsavedPuts::Notice>();
    hooks.on_error = [handle = writer.get(), notice = call.notice](Driver& driver,
                                                                   const Error& error) {
      driver.Tell([state = handle->state, notice, error](Session& /*session*/) {
        state->unsaved.NoteSeen(*notice, error);
      });
    };
  }
  return Call<void>::Start(
      writer, mode, timeout,
      [state = writer->state, call = std::move(call)](Session& session, Tries& tries) mutable {
        return call.draft ? session.PutToDraft(tries, state, std::move(call))
                          : session.Put(tries, state, std::move(call));
      },
      std::move(hooks));
}

}  // namespace sluice::client
