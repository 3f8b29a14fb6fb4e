// The numbers under which the fields of the ledger's records are stored. A new field takes a new
// number, and a snapshot that lacks it gives it its default. No number is ever used for another
// field, or for another type.
#pragma once

#include "base/codec.h"

namespace sluice::core {

struct State;
struct Node;
struct Stream;
struct StagedStep;

// Covers the encodings of State and of Batch, and the rules. A snapshot's first byte.
inline constexpr std::byte kLedgerFormat{7};

}  // namespace sluice::core

namespace sluice::codec {

template <>
struct Tags<core::State> {
  static void Visit(auto& state, const auto& field) {
    field(1, state.index);
    field(2, state.policy);
    field(3, state.domains_are_hosts);
    field(4, state.map_version);
    field(5, state.nodes);
    field(6, state.least_ledger_bytes);
    field(7, state.lendable_bytes);
    field(8, state.loan_bytes);
    field(9, state.era);
    field(10, state.vouched_since);
    field(11, state.disk_due);
    field(12, state.on_disk);
    field(13, state.streams);
    field(14, state.dormant);
    field(15, state.steps);
    field(16, state.remembered);
    field(17, state.declarations);
    field(18, state.box_lists);
    field(19, state.tilings);
    field(20, state.last_tiling);
    field(21, state.last_generation);
    field(22, state.overdrawn_by);
    field(23, state.last_spill_order);
    field(24, state.metadata_bytes);
    field(25, state.stream_metadata_bytes);
    field(26, state.index_bytes);
    field(27, state.short_of_metadata);
    field(28, state.promised_bytes);
    field(29, state.finished_streams);
    field(30, state.dormant_loan_bytes);
    field(31, state.outcomes_hash);
    field(32, state.era_began_at);
    field(33, state.reigns);
    field(50, state.promised_metadata);
    field(51, state.flash_spread);
    field(52, state.awaited_streams);
    field(60, state.rearranged_at);
    field(70, state.founded_as);
    field(71, state.other_foundings);
    field(72, state.may_lack_streams);
    field(74, state.members);
    field(76, state.salvaged_into);
    field(120, state.given_up);
    field(121, state.kept_files);
    field(180, state.quotas);
    field(181, state.quotas_changed_at);
    field(240, state.catalogs);
    field(241, state.backlog_loan_bytes);
    field(242, state.page_bytes);
    field(280, state.disputed_since);
    field(350, state.withheld);
    field(360, state.unnoted_disks);
    field(410, state.settled_metadata);
    field(601, state.began_on_few_hosts);
    field(800, state.recall_loan_bytes);
    field(801, state.refused);
    field(830, state.quotas_sized_for);
    field(1190, state.by_racks);
    field(1191, state.live_breadth);
    field(1192, state.racks_changed_at);
    field(1400, state.doubted_before);
    field(1540, state.deals);
  }
};

template <>
struct Tags<core::Node> {
  static void Visit(auto& node, const auto& field) {
    field(1, node.domain);
    field(2, node.recovering);
    field(3, node.draining);
    field(4, node.dead);
    field(5, node.removed);
    field(6, node.times_declared_dead);
    field(7, node.stored_bytes);
    field(8, node.resident_bytes);
    field(9, node.lent_bytes);
    field(10, node.info);
    field(11, node.repair);
    field(12, node.repair_reported_at);
    field(13, node.on_disk);
    field(14, node.joined_at);
    field(15, node.listed_at);
    field(60, node.removed_at);
    field(70, node.returned_at);
    field(71, node.disk_since);
    field(600, node.host_alias);
    field(603, node.runs_without_disk);
    field(604, node.counted_disk);
    field(1190, node.rack);
    field(1521, node.replaced_disk);
  }
};

template <>
struct Tags<core::Stream> {
  static void Visit(auto& stream, const auto& field) {
    field(1, stream.steps.live);
    field(2, stream.steps.unfinished);
    field(3, stream.steps.remembered);
    field(4, stream.history.freed.intervals);
    field(5, stream.history.given_up);
    field(6, stream.history.aborted);
    field(7, stream.history.freed_steps);
    field(8, stream.give_ups.newest);
    field(9, stream.writers.leases);
    field(11, stream.writers.last_seals);
    field(12, stream.writers.lost);
    field(13, stream.writers.missed);
    field(14, stream.ending);
    field(15, stream.writers.attached);
    field(16, stream.writers.closed);
    field(18, stream.readers.withdrawn);
    field(19, stream.readers.retired);
    field(20, stream.epochs.era);
    field(21, stream.epochs.attempt);
    field(22, stream.epochs.attempt_at_era);
    field(23, stream.epochs.rewinds);
    field(24, stream.loss);
    field(25, stream.disk.due);
    field(26, stream.disk.out_of_order_at);
    field(27, stream.lists.checked_cuts);
    field(28, stream.lists.table_bytes);
    field(29, stream.newest);
    field(30, stream.metadata_bytes);
    field(31, stream.dormancy.finished_at);
    field(32, stream.dormancy.claim_lapsed);
    field(33, stream.news.dropped_groups_reached);
    field(40, stream.news.postponed);
    field(41, stream.history.known_from);
    field(42, stream.late.written_at);
    field(43, stream.late.held_at);
    field(44, stream.late.recalled_at);
    field(45, stream.history.freed.strides);
    field(46, stream.news.groups);  // Version 2 had them under 17, in another layout.
    field(47, stream.give_ups.older);
    field(48, stream.writers.former);
    field(49, stream.life);
    field(50, stream.room.most_open);
    field(51, stream.room.largest_to_come);
    field(52, stream.room.fine_cut);
    field(71, stream.disk.confirmed_at);
    field(80, stream.origin);
    field(82, stream.beginning.restored_to);
    field(83, stream.dormancy.name);
    field(100, stream.writers.newest_discarded);
    field(102, stream.news.groups_lost_in);
    field(104, stream.mark);
    field(150, stream.writers.opens_from);
    field(151, stream.writers.fenced);
    field(153, stream.beginning.first_step);
    field(180, stream.room.open_steps);
    field(181, stream.room.puts_per_rank);
    field(182, stream.room.granted_bytes);
    field(310, stream.subscriptions.groups);
    field(311, stream.subscriptions.left);
    field(312, stream.subscriptions.others_left_at);
    field(362, stream.disk.in_use_since);
    field(390, stream.early_pins);
    field(560, stream.subscriptions.sizes);
    field(602, stream.history.lost_to_observers);
    field(620, stream.claims);
    field(621, stream.beginning.written_from);
    field(640, stream.subscriptions.waiting.intervals);
    field(641, stream.news.leavers);
    field(643, stream.subscriptions.waiting.strides);
    field(690, stream.news.learnt_from);
    field(691, stream.beginning.is_resumed);
    field(692, stream.beginning.owed_end);
    field(771, stream.room.largest);
    field(802, stream.room.records);
    field(830, stream.history.rewound_aborts);
    field(831, stream.beginning.unused_to);
    field(845, stream.gaps);
    field(850, stream.writers.taken_at);
    field(870, stream.room.accepted_bytes);
    field(920, stream.news.gaps_told);
    field(950, stream.parting_note);
    field(1020, stream.readers.scripts);
    field(1021, stream.subscriptions.arrays_had);
    field(1080, stream.ancestors);
    field(1081, stream.roll_call);
    field(1235, stream.fixed);
    field(1270, stream.readers.marks);  // Version 5 had only the highest, under 642.
    field(1271, stream.lasting_note);
    field(1272, stream.readers.in_mpi_job);
    field(1360, stream.room.overtaker);
    field(1520, stream.readers.discarded_marks);
    field(1541, stream.room.allowed_bytes);
    field(1542, stream.room.crashed_at);
    field(1543, stream.room.floor_lapsed);
    field(1580, stream.epochs.may_lack_later);
    field(1581, stream.epochs.unvouched_in);
  }
};

template <>
struct Tags<core::StagedStep> {
  static void Visit(auto& staged, const auto& field) {
    field(1, staged.generation);
    field(2, staged.stream);
    field(3, staged.step);
    field(4, staged.epoch);
    field(5, staged.declared_at);
    field(6, staged.declared);
    field(7, staged.expected_bytes);
    field(8, staged.room.reservation);
    field(9, staged.room.promised_bytes);
    field(10, staged.fill.expired);
    field(11, staged.fill.progress);
    field(12, staged.flash.order);
    field(14, staged.flash.lasting_from);
    field(15, staged.contents.puts);
    field(16, staged.contents.placements);
    field(17, staged.contents.written_bytes);
    field(18, staged.contents.stored_bytes);
    field(19, staged.lists);
    field(20, staged.contents.tiling);
    field(21, staged.storage.shares);
    field(22, staged.fences.puts);
    field(23, staged.fences.all_before);
    field(24, staged.sealed);
    field(25, staged.holders.groups);
    field(26, staged.opens.pins);
    field(27, staged.opens.unpinned_at);
    field(28, staged.metadata.own);
    field(29, staged.metadata.puts);
    field(30, staged.metadata.index);
    field(31, staged.metadata.whole);
    field(32, staged.metadata.short_of);
    field(33, staged.contents.shared);
    field(34, staged.storage.moved_at);
    field(35, staged.storage.lost);
    field(40, staged.opens.told_incomplete);
    field(42, staged.freed_as);
    field(50, staged.metadata.added);
    field(51, staged.metadata.promised);
    field(61, staged.flash.owed);
    field(62, staged.storage.shedding);
    field(63, staged.flash.copies_left_on);
    field(80, staged.fingerprint);
    field(81, staged.origin);
    field(170, staged.flash.stage);
    field(171, staged.flash.unwritten);
    field(172, staged.flash.left_copies);
    field(240, staged.catalog);
    field(310, staged.holders.awaits_subscriber);
    field(361, staged.room.gave_way);
    field(410, staged.metadata.settled);
    field(640, staged.fill.late);
    field(641, staged.fill.returns);
    field(645, staged.opens.dropped);
    field(646, staged.opens.awaited);
    field(770, staged.room.paused);
    field(1000, staged.authors);
    field(1001, staged.repeats);
    field(1002, staged.suspected);
    field(1022, staged.opens.dropped_by_script);
    field(1120, staged.contents.batches);
    field(1235, staged.contents.fixed_sum);
    field(1320, staged.contents.fixed_counts);
    field(1470, staged.doubted_at);
    field(1500, staged.contents.fixed_given_up);
    field(1501, staged.contents.fixed_parts);
    field(1630, staged.declared_by_close);
  }
};

}  // namespace sluice::codec
