#include "client/porter.h"

#include "client/handles.h"

namespace sluice::client {

Session::Steps<wire::StreamImage> Session::ReadStream(Tries& tries, wire::ReadStream request) {
  tries.Concern(request.stream, request.only);
  auto asked = Insist<wire::StreamImage>(tries, std::move(request));
  Result<wire::StreamImage> image = co_await asked;
  if (!image) co_return image;
  for (wire::StepImage& step : image->steps) {
    step.fingerprint = FingerprintOf(step.fingerprint, step.put_in, step.generation);
  }
  co_return image;
}

Session::Steps<core::Outcome> Session::Import(Tries& tries, core::StreamCommand command) {
  tries.Concern(command.stream);
  return Submit(tries, std::move(command));
}

Result<wire::StreamImage> Porter::Read(wire::ReadStream request, Timeout timeout) const {
  return driver_->Run<wire::StreamImage>(timeout, [&](Session& session, Tries& tries) {
    return session.ReadStream(tries, std::move(request));
  });
}

Result<Covering> Porter::CoveringOf(const OpenStep& step, const std::string& array,
                                    Timeout timeout) {
  return step.handle_->driver->Run<Covering>(timeout, [&](Session& session, Tries& tries) {
    return session.CoveringOf(tries, step.handle_->state, array);
  });
}

Result<core::Epoch> Porter::Import(const std::string& stream, core::Epoch epoch,
                                   core::Import::Action action, Timeout timeout) const {
  const auto import = [&](Session& session, Tries& tries) {
    return session.Import(tries, {stream, epoch, core::Import{std::move(action)}});
  };
  return driver_->Run<core::Outcome>(timeout, import).map([](const core::Outcome& outcome) {
    return outcome.epoch;
  });
}

Status Porter::Rewind(const std::string& stream, const core::Rewind& rewind,
                      Timeout timeout) const {
  return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Administer(tries, stream, rewind);
  });
}

Status Porter::Mark(const std::string& stream, Bytes note, Timeout timeout) const {
  return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Administer(tries, stream, core::Mark{std::move(note)});
  });
}

Writer Porter::WriterWithoutLease(const std::string& stream, core::Epoch epoch,
                                  Rank participant) const {
  auto handle = std::make_shared<WriterHandle>(
      driver_, std::make_shared<WriterState>(WriterState{stream, participant, epoch}));
  handle->settled = true;
  return Writer(std::move(handle));
}

}  // namespace sluice::client
