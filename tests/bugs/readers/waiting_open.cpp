// Reads stream "s" with Next, and prints the steps that it has at the end. With an argument, it
// also has an open of the last step waiting, which it looks at in every turn.
#include <sluice/client.h>

#include <cstdio>
#include <optional>
#include <set>
#include <utility>

using namespace sluice;

int main(int words, char**) {
  constexpr Step kLast = 3;
  const Reader reader = Client::Connect().value().OpenReader("s", "g", 0).value();
  std::set<Step> results;
  const auto take = [&](const Result<OpenStep>& step) {
    if (step) {
      results.insert(step->step());
      (void)step->Release();
    } else if (step.error().code == Code::kRewound) {
      results.erase(results.lower_bound(step.error().step.value()), results.end());
    }
    return step || step.error().code == Code::kRewound;
  };
  take(reader.Next());
  std::optional<Pending<OpenStep>> last;
  if (words > 1) last = reader.StartOpen(kLast);
  std::puts("waiting");
  std::fflush(stdout);
  while (take(reader.Next())) {
    if (last && last->Done()) take(std::exchange(last, std::nullopt)->Wait());
  }
  if (last) take(last->Wait());  // Next passes over a step that this call has opened.
  for (const Step step : results) std::printf("%d ", static_cast<int>(step));
}
