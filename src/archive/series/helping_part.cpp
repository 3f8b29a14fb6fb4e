#include "archive/series/helping_part.h"

#include "archive/series/share.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "launch/readiness.h"

namespace sluice::archive {
namespace {

class HelpingPart {
 public:
  HelpingPart(const std::filesystem::path& folder, const Recipe& recipe, const Options& options,
              const Connected& connected)
      : folder_(folder),
        recipe_(recipe),
        options_(options),
        connected_(connected),
        orders_(folder, options),
        crew_(options) {}

  Status Run() {
    // Part 0 may have left in an earlier run, and be about to start again.
    std::uint64_t seen = 0;
    const Order found = orders_.Current().value_or(Order{});
    if (const auto* const left = std::get_if<Order::Leave>(&found.what)) {
      const auto end = NameOfEnd(connected_.client, recipe_.stream, options_.patience);
      if (!left->failure && end == left->stream_end) return {};
      seen = found.id;
    }
    for (;;) {
      const Result<Order> order = AwaitOrder(seen);
      if (!order) return Fail(order.error());
      seen = order->id;
      if (const auto* const left = std::get_if<Order::Leave>(&order->what)) {
        return left->failure ? Fail(*left->failure) : Status();
      }
      const auto* const write = std::get_if<Order::Write>(&order->what);
      if (write == nullptr) continue;
      const auto work = [&](bool was_another) {
        if (std::exchange(leader_, order->leader) != order->leader || was_another) share_.reset();
        return Write(*write);
      };
      if (Status done = orders_.Obey(*order, work); !done) return done;
    }
  }

 private:
  // Once part 0 has been heard from, there is no limit: the model may take any time.
  Result<Order> AwaitOrder(std::uint64_t seen) {
    std::optional<Order> order;
    const Status waited = orders_.Poll([&](Duration so_far) {
      order = orders_.Current();
      if (order && order->id == seen) order.reset();
      return order || (!has_heard_ && so_far > options_.patience);
    });
    if (!waited) return Fail(waited.error());
    has_heard_ = true;
    if (order) return std::move(*order);
    return Fail(Code::kNotYet, "part 0/{} has not started in {}", options_.part.count,
                Quoted(folder_.native()));
  }

  // A network file system may show an older one for a while.
  Status ReadCatalog(std::uint64_t version) {
    Result<Catalog> catalog = Catalog::Read(folder_);
    if (!catalog) return Fail(catalog.error());
    if (catalog->version != version) {
      return Fail(Code::kNotYet, "it does not see what part 0 has written");
    }
    if (catalog->recipe != recipe_) {
      return Fail(Code::kConflict, "it was given {}, but part 0 {}", recipe_.Describe(),
                  catalog->recipe.Describe());
    }
    share_.emplace(folder_, std::move(*catalog));
    return {};
  }

  Status Write(const Order::Write& order) {
    if (!order.round.steps.empty() && order.round.cluster != connected_.cluster) {
      return Fail(Code::kConflict, "it was given another cluster than part 0");
    }
    if (!share_ || share_->version() != order.catalog) {
      Status read = launch::Retry(options_.patience, [&] { return ReadCatalog(order.catalog); });
      if (!read) return read;
    }
    std::deque<SourceStep> sources;
    for (const LoggedStep& step : order.round.steps) {
      sources.emplace_back(LiveStep{recipe_.stream, step.step, step.fingerprint},
                           options_.patience);
    }
    return SourceStep::Survey(sources, connected_.client, crew_).and_then([&] {
      return share_.value().Write(order.round, sources, options_.part, crew_);
    });
  }

  const std::filesystem::path& folder_;
  const Recipe& recipe_;
  const Options& options_;
  const Connected& connected_;
  Orders orders_;
  Crew crew_;
  bool has_heard_ = false;
  std::uint64_t leader_ = 0;
  std::optional<Share> share_;
};

}  // namespace

Status Help(const std::filesystem::path& folder, const Recipe& recipe, const Options& options,
            const Connected& connected) {
  return HelpingPart(folder, recipe, options, connected).Run();
}

Result<std::uint64_t> NameOfEnd(const Client& client, const std::string& stream, Timeout patience) {
  return client::ArchiveCalls(client)
      .Read({stream}, patience)
      .map([](const wire::StreamImage& image) {
        return HashOf(image.epoch, image.end, image.has_live_writer);
      });
}

}  // namespace sluice::archive
