#include "core/streams/origin.h"

#include "base/era.h"
#include "core/streams/news.h"

namespace sluice::core {

bool TookRecordInThisEra(const Stream& stream) {
  return stream.origin && EraOf(stream.origin->epoch) == stream.epochs.era;
}

bool ComesByImport(const Stream& stream, Step step) {
  return TookRecordInThisEra(stream) && stream.origin.value().steps.Has(step);
}

bool PredatesImport(const Stream& stream, Epoch epoch, const Consumer& consumer,
                    WorkerName worker) {
  return epoch == stream.epochs.era && TookRecordInThisEra(stream) &&
         stream.origin.value().epoch > epoch &&
         EpochToResume(stream, epoch, {.consumer = consumer, .worker = worker}) > epoch;
}

}  // namespace sluice::core
