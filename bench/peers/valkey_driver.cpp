// The step hand-off through sharded Valkey primaries, which hold the field's chunks in turn.
#include <hiredis/hiredis.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <sstream>
#include <vector>

#include "handoff.h"

namespace peers {
namespace {

// Values of this size or more go straight between the caller's array and the socket, which spares
// hiredis's two copies.
constexpr std::size_t kDirectBytes = 16'384;
constexpr int kGetsInFlight = 32;

using Command = std::vector<std::string>;
using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;

class Shard {
 public:
  // HOST:PORT. It connects when first used.
  explicit Shard(std::string address) : address_(std::move(address)) {}

  void Queue(const Command& command) {
    std::vector<const char*> words;
    for (const std::string& word : command) words.push_back(word.c_str());
    redisAppendCommandArgv(Context(), static_cast<int>(words.size()), words.data(), nullptr);
  }

  void Flush() {
    for (int done = 0; done == 0 && context_ != nullptr;) {
      if (redisBufferWrite(context_, &done) != REDIS_OK) Die(context_->errstr);
    }
  }

  Reply NextReply() {
    void* raw = nullptr;
    if (redisGetReply(context_, &raw) != REDIS_OK) Die(context_->errstr);
    Reply reply(static_cast<redisReply*>(raw), freeReplyObject);
    if (reply->type == REDIS_REPLY_ERROR) Die(reply->str);
    return reply;
  }

  Reply Call(const Command& command) {
    Queue(command);
    return NextReply();
  }

  void SendSet(const std::string& key, Words value) {
    const std::size_t bytes = value.size_bytes();
    if (bytes < kDirectBytes) {
      redisAppendCommand(Context(), "SET %s %b", key.c_str(), value.data(), bytes);
      return;
    }
    std::string head = "*3\r\n$3\r\nSET\r\n" + Length(key.size()) + key + "\r\n" + Length(bytes);
    std::string tail = "\r\n";
    const auto parts = Frame(head, value, tail);
    const ssize_t sent = writev(Context()->fd, parts.data(), parts.size());
    if (sent != static_cast<ssize_t>(head.size() + bytes + tail.size())) Die("short write");
  }

  // Takes the reply to a GET.
  void Receive(Words value) {
    const std::size_t bytes = value.size_bytes();
    if (bytes < kDirectBytes) {
      const Reply reply = NextReply();
      if (reply->len != bytes) Die("missing chunk");
      std::memcpy(value.data(), reply->str, bytes);
      return;
    }
    std::string head = Length(bytes);
    std::string tail = "\r\n";
    auto parts = Frame(head, value, tail);
    msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t received = recvmsg(context_->fd, &message, MSG_WAITALL);
    if (received != static_cast<ssize_t>(head.size() + bytes + tail.size()) ||
        head != Length(bytes)) {
      Die("missing chunk");
    }
  }

 private:
  redisContext* Context() {
    if (context_ != nullptr) return context_;
    const std::size_t colon = address_.rfind(':');
    context_ =
        redisConnect(address_.substr(0, colon).c_str(), std::stoi(address_.substr(colon + 1)));
    if (context_ == nullptr || context_->err != 0) Die("cannot reach " + address_);
    context_->reader->maxbuf = 0;  // Keeps the read buffer between replies.
    return context_;
  }

  static std::string Length(std::size_t bytes) { return "$" + std::to_string(bytes) + "\r\n"; }
  static std::array<iovec, 3> Frame(std::string& head, Words value, std::string& tail) {
    return {{{head.data(), head.size()},
             {value.data(), value.size_bytes()},
             {tail.data(), tail.size()}}};
  }

  std::string address_;
  redisContext* context_ = nullptr;
};

std::vector<Shard> ShardsOfSetting() {
  std::istringstream addresses(Setting("SERVERS"));
  std::vector<Shard> shards;
  for (std::string address; addresses >> address;) shards.emplace_back(address);
  return shards;
}

// Counters say when a step is complete or read, and ranks wait for that on lists.
class Client {
 public:
  explicit Client(const Job& job)
      : job_(job),
        shape_(job.shape()),
        chunks_(static_cast<int>(shape_.slice / shape_.chunk)),
        replicated_(shape_.peer.ends_with("-replica")) {}

  void Put(int producer, int step, Words data) {
    // A small put queues behind its own wait on the server, which saves a round trip.
    const bool waits = step >= kQueueLimit;
    const bool queued = waits && chunks_ == 1 && data.size_bytes() < kDirectBytes;
    if (waits) ShardOf(producer).Queue({"BLPOP", Key("freed", step - kQueueLimit), "0"});
    if (waits && !queued) ShardOf(producer).NextReply();

    // Each shard counts its own chunks, and whoever completes a shard counts it for the step.
    const int all_chunks = shape_.producers * chunks_;
    int completed = 0;
    std::vector<int> sent;
    job_.InTurn(true, [&] {
      sent = SendChunks(producer, step, data);
      for (int shard = 0; shard < shard_count_; ++shard) {
        if (sent[shard] == 0) continue;
        for (int i = queued ? -1 : 0; i < sent[shard]; ++i) shards_[shard].NextReply();
        if (shards_[shard].NextReply()->integer == Share(all_chunks, shard)) ++completed;
      }
    });
    for (int shard = 0; shard < shard_count_ && replicated_; ++shard) {
      if (sent[shard] > 0 && shards_[shard].NextReply()->integer < 1) Die("not replicated");
    }
    if (completed > 0 && Add("shards", step, completed) == std::min(all_chunks, shard_count_)) {
      Wake(Key("ready", step), shape_.consumers);
    }
  }

  void Get(int consumer, int step, Words data) {
    ShardOf(consumer).Call({"BLPOP", Key("ready", step), "0"});
    const int count = static_cast<int>(shape_.part / shape_.chunk);
    const int first = consumer * count;
    std::vector<Command> deletions(shard_count_, {"DEL"});
    job_.InTurn(false, [&] {
      for (int taken = 0, asked = 0; taken < count; ++taken) {
        if (asked - taken <= kGetsInFlight / 2) {
          for (; asked < std::min(count, taken + kGetsInFlight); ++asked) {
            const int chunk = first + asked;
            deletions[chunk % shard_count_].push_back(ChunkKey(step, chunk));
            ShardOf(chunk).Queue({"GET", deletions[chunk % shard_count_].back()});
          }
          for (Shard& shard : shards_) shard.Flush();
        }
        ShardOf(first + taken).Receive(data.subspan(taken * shape_.chunk, shape_.chunk));
      }
    });
    CallEverywhere(deletions);
    if (Add("readers", step, 1) == shape_.consumers) Wake(Key("freed", step), shape_.producers);
  }

 private:
  static std::string Key(const std::string& name, int step) {
    return name + ":" + std::to_string(step);
  }
  static std::string ChunkKey(int step, int chunk) { return Key(Key("field", step), chunk); }

  Shard& ShardOf(int index) { return shards_[index % shard_count_]; }
  // How many of the indices below `total` are the shard's.
  [[nodiscard]] int Share(int total, int shard) const {
    return total / shard_count_ + (shard < total % shard_count_ ? 1 : 0);
  }

  // Gives the number sent to each shard. The replies are left to be read.
  std::vector<int> SendChunks(int producer, int step, Words data) {
    std::vector<int> sent(shard_count_);
    for (int i = 0; i < chunks_; ++i) {
      const int chunk = producer * chunks_ + i;
      ShardOf(chunk).SendSet(ChunkKey(step, chunk), data.subspan(i * shape_.chunk, shape_.chunk));
      ++sent[chunk % shard_count_];
    }
    for (int shard = 0; shard < shard_count_; ++shard) {
      if (sent[shard] == 0) continue;
      shards_[shard].Queue({"INCRBY", Key("chunks", step), std::to_string(sent[shard])});
      if (replicated_) shards_[shard].Queue({"WAIT", "1", "0"});
      shards_[shard].Flush();
    }
    return sent;
  }

  long long Add(const std::string& counter, int step, int amount) {
    return ShardOf(step).Call({"INCRBY", Key(counter, step), std::to_string(amount)})->integer;
  }

  void Wake(const std::string& list, int ranks) {
    std::vector<Command> pushes(shard_count_);
    for (int shard = 0; shard < std::min(shard_count_, ranks); ++shard) {
      pushes[shard] = {"RPUSH", list};
      pushes[shard].resize(2 + Share(ranks, shard), "1");
    }
    CallEverywhere(pushes);
  }

  // One command a shard, all at once. Those with no arguments are skipped.
  void CallEverywhere(const std::vector<Command>& commands) {
    for (int shard = 0; shard < shard_count_; ++shard) {
      if (commands[shard].size() <= 1) continue;
      shards_[shard].Queue(commands[shard]);
      shards_[shard].Flush();
    }
    for (int shard = 0; shard < shard_count_; ++shard) {
      if (commands[shard].size() > 1) shards_[shard].NextReply();
    }
  }

  const Job& job_;
  const Shape& shape_;
  const int chunks_;  // in a slice
  const bool replicated_;
  std::vector<Shard> shards_ = ShardsOfSetting();
  const int shard_count_ = static_cast<int>(shards_.size());
};

void Produce(const Job& job, int producer) {
  Client client(job);
  job.Produce(producer, [&](int step, Words data) { client.Put(producer, step, data); });
}

void Consume(const Job& job, int consumer) {
  Client client(job);
  job.Consume(consumer, [&](int step, Words data) { client.Get(consumer, step, data); });
}

}  // namespace
}  // namespace peers

int main(int argc, char** argv) {
  const peers::Job job(peers::Shape::Parse({argv + 1, argv + argc}), true);
  job.ForkRanks([&](int producer) { peers::Produce(job, producer); },
                [&](int consumer) { peers::Consume(job, consumer); });
  job.Report();
}
