// The collective opens of C++, C and Fortran. See journal/collective-open.md.
#include "sluice/together.h"

#include <cstring>
#include <limits>

#include "base/text.h"
#include "boundary.h"
#include "client/run_variables.h"

namespace sluice {
namespace {

constexpr std::int64_t kNothing = std::numeric_limits<std::int64_t>::min();

Status Maximize(const sluice_ranks& ranks, std::span<std::int64_t> values) {
  if (ranks.rank >= ranks.size || ranks.maximize == nullptr) {
    return Fail(Code::kInvalidArgument, "this process is not one of the communicator's ranks");
  }
  if (ranks.maximize(ranks.handle, values.data(), static_cast<int>(values.size()))) return {};
  return Fail(Code::kSystem, "the ranks could not hear from each other");
}

struct Said {
  Rank by = 0;
  std::string text;
};

// Collective. Of the ranks whose text is not empty, the lowest one's.
Result<std::optional<Said>> FirstSaid(const sluice_ranks& ranks, std::string_view own) {
  std::int64_t first = own.empty() ? kNothing : -std::int64_t{ranks.rank};
  if (Status heard = Maximize(ranks, {&first, 1}); !heard) return Fail(heard.error());
  if (first == kNothing) return std::nullopt;
  const bool speaks = -first == ranks.rank;
  std::int64_t length = speaks ? std::ssize(own) : kNothing;
  if (Status heard = Maximize(ranks, {&length, 1}); !heard) return Fail(heard.error());
  std::vector<std::int64_t> words(length / sizeof length + 1, kNothing);
  if (speaks) std::memcpy(words.data(), own.data(), own.size());
  return Maximize(ranks, words).map([&] {
    Said said{static_cast<Rank>(-first), std::string(length, '\0')};
    std::memcpy(said.text.data(), words.data(), length);
    return std::optional(std::move(said));
  });
}

// Collective. A failure travels as its code's byte and then its message.
template <class T>
Status AllSucceed(const sluice_ranks& ranks, const Result<T>& own) {
  const std::string why = own ? "" : static_cast<char>(own.error().code) + own.error().message;
  return FirstSaid(ranks, why).and_then([&](const std::optional<Said>& failed) -> Status {
    if (!failed) return {};
    return Fail(static_cast<Code>(failed->text.front()), "rank {}: {}", failed->by,
                failed->text.substr(1));
  });
}

// Collective. A launcher may have passed a variable to only some hosts, so those are enough.
Result<std::string> AgreeOnName(const sluice_ranks& ranks, std::string own) {
  if (own.empty()) own = client::RunNameInEnvironment();
  Result<std::optional<Said>> name = FirstSaid(ranks, own);
  if (name && !*name) name = FirstSaid(ranks, ranks.rank == 0 ? DrawRunName() : "");
  if (!name) return Fail(name.error());
  const Said agreed = name->value_or(Said());
  Status alike;
  if (!own.empty() && own != agreed.text) {
    alike = Fail(Code::kInvalidArgument,
                 "its run's name is {}, and rank {}'s is {}; give all the same name, or none",
                 Quoted(own), agreed.by, Quoted(agreed.text));
  }
  return AllSucceed(ranks, alike).map([&] { return agreed.text; });
}

// A rank whose arguments are wrong must still take part, so it gets that error for a client.
template <class Check>
Result<Client> ClientAfter(const sluice_client* client, const Check& check) {
  try {
    check();
    return c::Required(client, "client")->client;
  } catch (const std::invalid_argument& refusal) {
    return Fail(Error{Code::kInvalidArgument, refusal.what()});
  }
}

std::string_view OrEmpty(const char* text) { return text != nullptr ? text : ""; }

}  // namespace

Result<Writer> OpenWriterTogether(const Result<Client>& client, std::string_view stream,
                                  const sluice_ranks& ranks, WriterOptions options,
                                  Timeout timeout) {
  // An open fences, so none is made until all are ready.
  const Status ready = client.and_then([&](const Client& /*connected*/) -> Status {
    if (options.first_step.value_or(0) <= kMaxStep) return {};
    return Fail(Code::kInvalidArgument, "the first step must be from 0 to {}", kMaxStep);
  });
  const Result<std::string> name =
      AllSucceed(ranks, ready).and_then([&] { return AgreeOnName(ranks, options.run); });
  if (!name) return Fail(name.error());
  options.run = *name;
  Result<Writer> writer = client->OpenWriter(stream, ranks.rank, options, timeout);
  const Status all = AllSucceed(ranks, writer);
  if (all) return writer;
  if (writer) std::ignore = writer->Detach(timeout);
  std::ignore = FirstSaid(ranks, "");  // The first rank to return may end the job.
  return Fail(all.error());
}

Result<Reader> OpenReaderTogether(const Result<Client>& client, std::string_view stream,
                                  std::string_view group, const sluice_ranks& ranks) {
  const Result<Reader> reader = client.and_then([&](const Client& connected) {
    return connected.OpenReader(stream, group, ranks.rank, {.ranks = ranks.size});
  });
  return AllSucceed(ranks, reader).map([&] { return *reader; });
}

}  // namespace sluice

using namespace sluice;
using namespace sluice::c;

sluice_code sluice_open_writer_together(const sluice_client* client, const char* stream,
                                        sluice_ranks ranks, const char* run,
                                        const uint64_t* first_step, int64_t timeout_ms,
                                        sluice_writer** writer) {
  sluice_writer* unwanted = nullptr;
  return Create(writer != nullptr ? writer : &unwanted, [&] {
    const Result<Client> ready = ClientAfter(client, [&] {
      Required(writer, "place for the new handle");
      Required(stream, "stream");
      ToTimeout(timeout_ms);
    });
    WriterOptions options{.run = std::string(OrEmpty(run))};
    if (first_step != nullptr) options.first_step = *first_step;
    return OpenWriterTogether(ready, OrEmpty(stream), ranks, options, Timeout(timeout_ms));
  });
}

sluice_code sluice_open_reader_together(const sluice_client* client, const char* stream,
                                        const char* group, sluice_ranks ranks,
                                        sluice_reader** reader) {
  sluice_reader* unwanted = nullptr;
  return Create(reader != nullptr ? reader : &unwanted, [&] {
    const Result<Client> ready = ClientAfter(client, [&] {
      Required(reader, "place for the new handle");
      Required(stream, "stream");
      Required(group, "group");
    });
    return OpenReaderTogether(ready, OrEmpty(stream), OrEmpty(group), ranks);
  });
}
