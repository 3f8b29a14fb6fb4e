// A model that looks for new forcing while it computes: `polling_reader ROUNDS`. It prints what
// each look gave, until the stream ends.
#include <sluice/client.h>

#include <chrono>
#include <iostream>
#include <string>
#include <thread>

int main(int /*count*/, char** words) {
  using namespace std::chrono_literals;
  const sluice::Client client = sluice::Client::Connect({}).value();
  const sluice::Reader reader = client.OpenReader("s", "g", 0).value();
  if (!reader.Next().value().Release()) return 1;
  std::cout << "read\n" << std::flush;
  std::cin.get();

  for (int rounds = std::stoi(words[1]); rounds > 0; --rounds) {
    sluice::Pending<sluice::OpenStep> next = reader.StartNext(300ms);
    std::this_thread::sleep_for(1s);  // The model's time step.
    const sluice::Result<sluice::OpenStep> step = next.Wait();
    if (!step && step.error().code == sluice::Code::kEndOfStream) break;
    std::cout << (step ? "got " + std::to_string(step->step()) : step.error().message) << '\n';
    if (step && !step->Release()) return 1;
  }
}
