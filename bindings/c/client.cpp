// Connecting, background calls and administration.
#include <utility>

#include "boundary.h"
#include "client/archive_calls.h"
#include "wire/status_json.h"

using namespace sluice;
using namespace sluice::c;

namespace {

const Client& Unwrap(const sluice_client* client) { return Required(client, "client")->client; }

std::optional<Rank> ToRankOrGroup(std::int64_t rank) {
  if (rank == SLUICE_WHOLE_GROUP) {
    return std::nullopt;
  }
  if (!std::in_range<Rank>(rank)) {
    throw std::invalid_argument(fmt::format("{} is not a rank", rank));
  }
  return static_cast<Rank>(rank);
}

Pending<void>& TransferOf(sluice_call* call) {
  auto* pending = std::get_if<Pending<void>>(&Required(call, "call")->pending);
  if (pending == nullptr) throw std::invalid_argument("the call opens a step, and is not a put");
  return *pending;
}

}  // namespace

sluice_code sluice_connect(const char* cluster_file, int64_t timeout_ms, sluice_client** client) {
  return sluice_connect_interruptible(cluster_file, timeout_ms, nullptr, nullptr, client);
}

sluice_code sluice_connect_interruptible(const char* cluster_file, int64_t timeout_ms,
                                         sluice_interrupt_hook interrupted, void* context,
                                         sluice_client** client) {
  return Create(client, [&] {
    ClientOptions options{.cluster_file = cluster_file != nullptr ? cluster_file : "",
                          .connect_timeout = ToTimeout(timeout_ms)};
    if (interrupted != nullptr) {
      options.interrupted = [interrupted, context] { return interrupted(context); };
    }
    return Client::Connect(std::move(options));
  });
}

void sluice_client_free(sluice_client* client) {
  if (client != nullptr) sluice::client::ArchiveCalls(client->client).NoteClosed();
  Destroy(client);
}

sluice_code sluice_draw_run_name(char* name) {
  return Guard([&] {
    const std::size_t length =
        DrawRunName().copy(Required(name, "place for the name"), SLUICE_RUN_NAME_BYTES - 1);
    name[length] = '\0';
    return Status();
  });
}

sluice_code sluice_open_writer(const sluice_client* client, const char* stream,
                               uint32_t participant, int64_t timeout_ms, sluice_writer** writer) {
  return sluice_open_writer_of_run(client, stream, participant, nullptr, nullptr, timeout_ms,
                                   writer);
}

sluice_code sluice_open_writer_of_run(const sluice_client* client, const char* stream,
                                      uint32_t participant, const char* run,
                                      const uint64_t* first_step, int64_t timeout_ms,
                                      sluice_writer** writer) {
  return Create(writer, [&] {
    WriterOptions options{.run = run != nullptr ? run : ""};
    if (first_step != nullptr) {
      options.first_step = *first_step;
    }
    return Unwrap(client).OpenWriter(Required(stream, "stream"), participant, options,
                                     ToTimeout(timeout_ms));
  });
}

sluice_code sluice_open_reader(const sluice_client* client, const char* stream, const char* group,
                               uint32_t rank, sluice_reader** reader) {
  return sluice_open_reader_of_ranks(client, stream, group, rank, 0, reader);
}

sluice_code sluice_open_reader_of_ranks(const sluice_client* client, const char* stream,
                                        const char* group, uint32_t rank, uint32_t ranks,
                                        sluice_reader** reader) {
  ReaderOptions options;
  if (ranks > 0) options.ranks = ranks;
  return Create(reader, [&] {
    return Unwrap(client).OpenReader(Required(stream, "stream"), Required(group, "group"), rank,
                                     options);
  });
}

bool sluice_call_done(const sluice_call* call) {
  return call == nullptr ||
         std::visit([](const auto& pending) { return pending.Done(); }, call->pending);
}

sluice_code sluice_call_wait(sluice_call* call, sluice_step** step) {
  auto* opening = call != nullptr ? std::get_if<Pending<OpenStep>>(&call->pending) : nullptr;
  if (opening != nullptr) {
    return Create(step, [&] { return opening->Wait(); });
  }
  if (step != nullptr) {
    *step = nullptr;
  }
  return Guard([&] { return std::get<Pending<void>>(Required(call, "call")->pending).Wait(); });
}

sluice_code sluice_call_wait_copied(sluice_call* call) {
  return Guard([&] { return TransferOf(call).WaitCopied(); });
}

sluice_code sluice_call_retry(sluice_call* call, int64_t timeout_ms) {
  return Guard([&] { return TransferOf(call).Retry(ToTimeout(timeout_ms)); });
}

void sluice_call_free(sluice_call* call) { Destroy(call); }

sluice_code sluice_declare(const sluice_client* client, const char* stream, uint64_t step,
                           const sluice_declaration* declaration, int64_t timeout_ms) {
  return Guard([&] {
    return Unwrap(client).Declare(Required(stream, "stream"), step,
                                  Required(declaration, "declaration")->declaration,
                                  ToTimeout(timeout_ms));
  });
}

sluice_code sluice_close_stream(const sluice_client* client, const char* stream,
                                int64_t timeout_ms) {
  return Guard([&] {
    return Unwrap(client).CloseStream(Required(stream, "stream"), ToTimeout(timeout_ms));
  });
}

sluice_code sluice_abort(const sluice_client* client, const char* stream, uint64_t step,
                         int64_t timeout_ms) {
  return Guard([&] {
    return Unwrap(client).Abort(Required(stream, "stream"), step, ToTimeout(timeout_ms));
  });
}

sluice_code sluice_retire(const sluice_client* client, const char* stream, const char* group,
                          int64_t rank, int64_t timeout_ms) {
  return Guard([&] {
    return Unwrap(client).Retire(Required(stream, "stream"), Required(group, "group"),
                                 ToRankOrGroup(rank), ToTimeout(timeout_ms));
  });
}

sluice_code sluice_rewind(const sluice_client* client, const char* stream, uint64_t first,
                          int64_t timeout_ms) {
  return Guard([&] {
    return Unwrap(client).Rewind(Required(stream, "stream"), first, ToTimeout(timeout_ms));
  });
}

sluice_code sluice_status_json(const sluice_client* client, int64_t timeout_ms, char** json) {
  return Guard([&] {
    *Required(json, "place for the text") = nullptr;
    return Unwrap(client).GetStatus(ToTimeout(timeout_ms)).map([&](const ClusterStatus& status) {
      const std::string text = wire::StatusJson(status);
      *json = static_cast<char*>(CopyOut(text.c_str(), text.size() + 1));
    });
  });
}

sluice_code sluice_drain_node(const sluice_client* client, uint32_t node, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(client).DrainNode(node, ToTimeout(timeout_ms)); });
}

sluice_code sluice_accept_loss(const sluice_client* client, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(client).AcceptLoss(ToTimeout(timeout_ms)); });
}

sluice_code sluice_set_quota(const sluice_client* client, const char* streams,
                             uint64_t memory_bytes, uint64_t flash_bytes, int64_t timeout_ms) {
  const auto cap = [](uint64_t bytes) {
    return bytes == SLUICE_NO_CAP ? std::nullopt : std::optional(bytes);
  };
  return Guard([&] {
    return Unwrap(client).SetQuota(Required(streams, "streams"),
                                   {cap(memory_bytes), cap(flash_bytes)}, ToTimeout(timeout_ms));
  });
}

sluice_code sluice_remove_node(const sluice_client* client, uint32_t node, int64_t timeout_ms) {
  return Guard([&] { return Unwrap(client).RemoveNode(node, ToTimeout(timeout_ms)); });
}
