#include "check_company.h"

namespace sluice::cli {

Declaration CheckPlace::StepOf(std::uint64_t bytes, std::uint32_t ranks) const {
  return {.arrays = {{.name = kCheckArray, .dtype = DType::kUint8, .shape = {bytes}}},
          .participants = ranks,
          .consumers = {{.name = kCheckGroup, .ranks = ranks}},
          .fill_timeout = patience};
}

Result<Company> Company::Join(const Client& client, CheckPlace place) {
  auto writer = client.OpenWriter(place.meeting(), place.host, {.run = place.run}, place.patience);
  if (!writer) return Fail(writer.error());
  return client.OpenReader(place.meeting(), kCheckGroup, place.host).map([&](Reader reader) {
    return Company(std::move(place), std::move(*writer), std::move(reader));
  });
}

Status Company::Exchange(ByteView own, ByteSpan all) {
  const Step step = next_++;
  const std::array given{Source{.array = kCheckArray,
                                .box = {{place_.host * own.size()}, {own.size()}},
                                .dtype = DType::kUint8,
                                .data = own.data()}};
  const std::array wanted{Target{.array = kCheckArray,
                                 .box = {{0}, {all.size()}},
                                 .dtype = DType::kUint8,
                                 .data = all.data()}};
  const Timeout patience = place_.patience;
  return writer_.Put(step, place_.StepOf(all.size(), place_.hosts), given, {.timeout = patience})
      .and_then([&] { return reader_.Open(step, 2 * patience); })  // It then names who is missing.
      .and_then([&](const OpenStep& open) {
        return open.Get(wanted, patience).and_then([&] { return open.Release(patience); });
      });
}

}  // namespace sluice::cli
