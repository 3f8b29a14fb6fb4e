// Reading and importing the records of whole streams.
#include "client/administration/administration.h"
#include "sluice/client.h"

namespace sluice::client {

Steps<wire::StreamImage> Administration::ReadStream(Tries& tries, wire::ReadStream request) {
  tries.Concern(request.stream, request.only);
  auto asked = liaison_.Insist<wire::StreamImage>(tries, std::move(request));
  Result<wire::StreamImage> image = co_await asked;
  if (!image) co_return image;
  if (image->record_format != wire::kRecordFormat) {
    co_return Fail(Code::kDenied,
                   "the nodes have ledger {}, and this program of Sluice {} reads ledger {}: run "
                   "the `sluice` of the nodes' release",
                   image->record_format, Version(), wire::kRecordFormat);
  }
  for (wire::StepImage& step : image->steps) {
    step.fingerprint = liaison_.FingerprintOf(step.fingerprint, step.put_in, step.generation);
  }
  co_return image;
}

Steps<wire::StreamHistory> Administration::ReadHistory(Tries& tries, wire::ReadHistory request) {
  return liaison_.Insist<wire::StreamHistory>(tries, std::move(request));
}

Steps<wire::StreamListing> Administration::ListStreams(Tries& tries, wire::ListStreams request) {
  return liaison_.Insist<wire::StreamListing>(tries, std::move(request));
}

Steps<wire::Outcome> Administration::Import(Tries& tries, wire::StreamCommand command) {
  tries.Concern(command.stream);
  return liaison_.Submit(tries, std::move(command));
}

Steps<wire::Outcome> Administration::Import(Tries& tries, wire::ImportDormant dormant) {
  return liaison_.Submit(tries, std::move(dormant));
}

}  // namespace sluice::client
