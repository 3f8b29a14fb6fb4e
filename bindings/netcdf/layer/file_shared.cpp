// What a File does only if several ranks share it. Each is told of all writes, so all come to the
// same decisions, and they agree on every outcome that could differ.
#include "layer/file.h"

namespace sluice::netcdf {

bool File::IsInSkeleton(std::size_t id) const {
  return shares_ && id < header_.variables.size() && !header_.variables[id].has_records &&
         !hollow_.contains(id);
}

// Only a file that is one step waits for such a variable to be whole.
void File::NoteFixedWrite(std::size_t id, Slab slab, Ticket ticket) {
  std::vector<Run> runs;
  if (IsOneStep()) {
    ForEachRun(header_.variables[id].shape, slab,
               [&](std::size_t at, std::size_t, std::size_t run) {
                 runs.push_back({at, run});
               });
  }
  shares_->NoteFixedWrite(id, std::move(runs), ticket);
}

// One process has made the skeleton, and has spared it the values that the ranks will read back.
Status File::FillSkeleton() {
  if (!shares_ || place_.access() == Place::Access::kRead || (IsOneStep() && first_step_))
    return {};
  const std::set<std::size_t> hollow = std::exchange(hollow_, {});
  for (const std::size_t id : hollow) {
    if (Status filled = shares_->StoreFill(id, header_.variables[id], skeleton_); !filled)
      return filled;
  }
  return hollow.empty() ? Status() : Agreed(skeleton_.Sync());
}

// PnetCDF copies an attribute without a word to the file that gets it. And where the ranks give one
// different values, as their own clocks, it writes those of rank 0.
Status File::RefreshAttributes() {
  if (!shares_ || !skeleton_.MayChangeUnseen()) return {};
  Result<Header> now = skeleton_.Describe();
  if (Status read = Agreed(now.map([](const Header&) {})); !read) return read;
  std::vector<std::vector<Attribute>> all;
  for (Variable& variable : now->variables) all.push_back(std::move(variable.attributes));
  all.push_back(std::move(now->attributes));
  const Bytes own = Encode(all);
  const std::uint64_t hash = ChecksumOf(own) >> 1U;
  std::array<std::uint64_t, 2> ends{hash, INT64_MAX - hash};
  shares_->team().Max(ends);
  if (ends[0] + ends[1] != INT64_MAX)
    all = Decode<decltype(all)>(shares_->team().Broadcast(own)).value();
  for (std::size_t id = 0; id < all.size(); ++id) {
    auto& kept = id + 1 < all.size() ? header_.variables.at(id).attributes : header_.attributes;
    if (kept == all[id]) continue;
    kept = std::move(all[id]);
    layout_.reset();
  }
  return {};
}

Status File::Agreed(const Status& own) const { return shares_ ? shares_->team().Agree(own) : own; }

Status File::SendComplete() { return Advance(Occasion::kWrite); }

Status File::Settle() {
  return Exchange().and_then([&] { return SendComplete(); });
}

Status File::Fill(std::uint64_t index, std::size_t id) {
  if (Status told = Exchange(); !told) return told;
  if (index < next_ && outlet_->IsUnderWay()) return Fail(LateWrite(index, id));
  if (!open_.empty() && index > open_.rbegin()->first) {
    if (Status sent = Advance(Occasion::kNextBegins); !sent) return sent;
  }
  return Begun(index).and_then([&](Record* record) -> Status {
    (*record)[id].NotePrefilled();
    if (!(*record)[id].touched()) return {};
    return Fail(Refuse({Code::kConflict, fmt::format("{} is filled after it was written",
                                                     Quoted(header_.variables[id].name))}));
  });
}

Status File::Exchange() {
  if (Status fresh = Refresh(); !fresh || !shares_) return fresh;
  if (place_.access() == Place::Access::kRead) return {};
  const Result<Shares::News> news = shares_->Exchange(header_);
  if (!news) return Break(news.error());
  was_written_ = was_written_ || news->has_fixed || !news->writes.empty();
  if (news->has_fixed) {
    if (IsOneStep() && first_step_) {
      return Break(
          {Code::kConflict,
           fmt::format("it is written to after it has left as one step. {}",
                       has_begun_
                           ? "Give the rule complete = close, so that no sync sends it"
                           : "Write all of it before its first close, or write another file")});
    }
    must_reload_ = was_fixed_written_ = true;
    is_kept_ = false;
  }
  for (const SharedWrite& write : news->writes) {
    if (!open_.empty() && write.record > open_.rbegin()->first) {
      if (Status sent = Advance(Occasion::kNextBegins); !sent) return sent;
    }
    const Variable& variable = header_.variables[write.variable];
    Status noted;
    if (!IsSpread(variable)) {
      noted = WriteRecord(write.record, write.variable, write.slab(),
                          {write.values.data(), variable.dtype})
                  .map([](bool) {});
    } else if (write.record < next_ && outlet_->IsUnderWay()) {
      noted = Fail(LateWrite(write.record, write.variable));
    } else {
      noted = Begun(write.record).map([&](Record* record) {
        (*record)[write.variable].Mark(write.elements, write.is_whole);
      });
    }
    if (!noted) return Break(noted.error());
  }
  return {};
}

Status File::ReloadFixed() {
  if (!shares_ || !std::exchange(must_reload_, false)) return {};
  // A put may still be reading the old values.
  const Status flushed = has_begun_ ? outlet_->Flush() : Status();
  Status loaded = skeleton_.Sync();
  if (loaded = Agreed(flushed ? loaded : flushed); !loaded) return loaded;
  for (std::size_t id = 0; id < fixed_.size(); ++id) {
    if (IsSpread(header_.variables[id])) continue;
    if (Status read = LoadFixed(id); !read) loaded = read;
  }
  const Result<Shares::Blocks> blocks =
      Agreed(loaded).and_then([&] { return shares_->LoadBlocks(header_, skeleton_); });
  if (!blocks) return Fail(blocks.error());
  blocks_ = *blocks;
  fixed_values_.reset();
  if (frozen_ != fixed_.size() || outlet_->HasFixed(FixedValues())) return {};
  return Fail(Code::kConflict,
              "a variable without records gets other values after a step has carried it. If the "
              "program writes it late, give the rule complete = next, or close");
}

}  // namespace sluice::netcdf
