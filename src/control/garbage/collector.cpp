#include "control/garbage/collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/garbage/removal_notes.h"
#include "control/garbage/tombstones.h"
#include "control/garbage/tripwire.h"
#include "control/spare_clock.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "store/circuit_breaker.h"
#include "store/files.h"
#include "store/s3_store.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// For each control node, so that together they ask the store no more often than one would.
constexpr Duration pause_between_suspects = 5ms;
constexpr Duration least_time_for_visits = 5s;
constexpr Duration ownership_holds_for = 250ms;  // Well within the time that a take-over waits.
constexpr Duration at_rest_after = 90s;
constexpr int rounds_per_listing_at_rest = 60;
constexpr size_t settled_ones_per_listing = 8;
constexpr size_t removals_per_step = 32;
constexpr size_t most_folders_in_a_report = 10'000;  // Under half of what a transaction may hold.

void warn(const Error& error) {
  spdlog::warn("Collecting garbage must wait for the next round: {}", error.message);
}

// Some buckets give no reason when they are full, but then they refuse stamps too.
bool is_for_lack_of_room(const Error& refusal, bool refuses_stamps) {
  return says_disk_is_full(refusal) || says_bucket_is_full(refusal) ||
         (refuses_stamps && !says_bucket_is_busy(refusal));
}

// An uploaded file can have the name of the notice's folder. The trash holds no such upload.
bool is_in_the_way(const std::vector<ObjectInfo>& objects, const std::string& notice) {
  return notice.starts_with(uploads_area) &&
         std::ranges::binary_search(objects, notice.substr(0, notice.rfind('/')), {},
                                    &ObjectInfo::key);
}

bool is_named_by_a_record(const std::string& key) {
  return is_head_or_its_spare(key) || key.ends_with("/request");
}

// Gives the keys to remove, from the back. The heads go first, and the notices last.
Result<std::vector<std::string>> announce_removal(Context& context, uint64_t generation,
                                                  const std::vector<std::string>& folders,
                                                  bool may_be_full, uint64_t clock_ms) {
  std::vector<std::string> keys;
  for (const std::string& folder : folders) {
    TRY(context.proof().check_ownership(generation));
    // A store that is too full even for this must still be emptied.
    const std::string notice = removal_notice(folder, generation);
    const Result<> put = context.store.put(notice, "");
    TRY_ASSIGN(auto objects, context.store.list(folder));
    const bool lacks_notice = !put && !folder.starts_with(indexes_area);  // None is ever restored.
    if (lacks_notice && !is_for_lack_of_room(put.error(), may_be_full) &&
        !is_in_the_way(objects, notice))
      return fail(put.error());
    if (lacks_notice && context.store.is_remote()) TRY(break_tripwires(context.store, generation));
    // Without the note, a restored ledger names a loss too many.
    if (put && std::ranges::any_of(objects, is_named_by_a_record, &ObjectInfo::key))
      std::ignore = note_removal(context.store, folder, clock_ms, context.settings);
    for (ObjectInfo& object : objects) keys.push_back(std::move(object.key));
  }
  std::ranges::stable_sort(keys, {}, [](const std::string& key) {
    return std::pair(!is_removal_notice(key), is_head_or_its_spare(key));
  });
  return keys;
}

Result<> remove_all(Context& context, uint64_t generation, const std::vector<std::string>& keys) {
  std::optional<Instant> checked;
  for (auto key = keys.rbegin(); key != keys.rend(); ++key) {
    if (const Instant now = context.loop.now(); !checked || now - *checked > ownership_holds_for) {
      checked = now;
      TRY(context.proof().check_ownership(generation));
    }
    TRY(context.store.remove(*key));
    if (is_head_or_its_spare(*key)) checked.reset();
    if (const std::string notice = removal_notice("", generation); key->ends_with("/" + notice))
      TRY(context.store.remove_markers(key->substr(0, key->size() - notice.size())));
  }
  return {};
}

// Requires: `folder` ends in a slash.
auto below(const std::set<std::string>& folders, std::string folder) {
  const auto first = folders.lower_bound(folder);
  ++folder.back();
  return std::pair(first, folders.lower_bound(folder));
}

void keep_those_present(std::set<std::string>& folders, const Inventory& inventory) {
  std::set<std::string> present;
  for (const Suspect& suspect : inventory.suspects) {
    const auto [first, last] = below(folders, suspect.folder());
    present.insert(first, last);
  }
  folders = std::move(present);
}

Result<> publish(KeyValue& ledger, const Inventory& inventory, const GarbageRecord& report) {
  if (report.folders == inventory.reported_here) return {};
  TRY(ledger.transact({.puts = {{keys::garbage + report.node, encode_record(report)}}}));
  return {};
}

}  // namespace

void Collector::on_poll() {
  const Revision revision = context_.live().clock.revision;
  const Instant now = context_.loop.now();
  const bool has_moved = std::exchange(clock_revision_, revision) != revision;
  if (revision == absent || has_moved) clock_seen_ = now;
  has_clock_moved_ |= has_moved;
  is_round_due_ |= has_moved && !collecting_;
  if (is_round_due_ && !collecting_ && context_.proof().has_begun()) begin_round();
  // A step of no length still starts a round. It comes later, so that any fit node is there first.
  const bool could_restore =
      context_.proof().is_current() && context_.surroundings.store_silence() < store_silence_limit;
  const Duration step = context_.settings.clock_step();
  if (now - clock_seen_ < (could_restore ? step : 2 * step)) return;
  clock_seen_ = now;
  if (!could_restore) context_.proof().prove([](const auto& /*a_later_poll_tells*/) {});
  advance_clock(could_restore ? step : Duration());
}

void Collector::advance_clock(Duration step) {
  ClockRecord clock = context_.live().clock.record;
  clock.clock_ms += step / 1ms;
  clock.steps_ms[step / 1ms] = clock.clock_ms;
  Transaction stepping{.conditions = {{keys::clock, clock_revision_}}};
  set_clock(stepping, clock);
  context_.ledger.transact(stepping, [](const Result<Answer>& /*the_next_poll_tells*/) {});
}

void Collector::begin_round() {
  collecting_ = true;
  has_clock_moved_ = is_round_due_ = false;
  const uint64_t generation = context_.proof().generation();
  if (std::exchange(generation_, generation) != generation) {
    unconfirmed_.clear();
    inventory_.reset();
    visits_ = {};
  }
  const Duration list_every = rounds_per_listing_at_rest * context_.settings.clock_step();
  const bool is_at_rest = inventory_ && listed_ - changed_ >= std::min(at_rest_after, list_every) &&
                          context_.loop.now() - listed_ < list_every;
  is_at_rest ? update_stock() : once_proven(&Collector::take_stock);
}

// A store that is only full gives no proof, but is not in doubt.
void Collector::once_proven(void (Collector::*step)()) {
  context_.proof().prove([this, step](const Result<std::string>& proven) {
    collecting_ = proven || context_.proof().doubt().empty();
    may_be_full_ = !proven && context_.store.is_remote();
    collecting_ ? (this->*step)() : warn(proven.error());
  });
}

void Collector::take_stock() {
  offload_for(
      context_.loop,
      [this, generation = generation_, has_room = context_.store.is_remote() && !may_be_full_] {
        // If this fails, the next round tries again. A full bucket must be emptied all the same.
        if (has_room)
          std::ignore = lay_tripwire(context_.store, generation, context_.settings.node_name);
        return take_inventory(context_.key_value, context_.store, context_.settings);
      },
      [this, began = context_.loop.now()](Result<Inventory> found) {
        collecting_ = found.has_value();
        if (!found) return warn(found.error());
        context_.result_usage.on_inventory(*found);
        listed_ = began;
        if (!inventory_ || inventory_->last_change != found->last_change)
          changed_ = context_.loop.now();
        inventory_ = std::make_shared<const Inventory>(std::move(*found));
        keep_those_present(unconfirmed_, *inventory_);
        visits_.begin_round(*inventory_, settled_ones_per_listing);
        const Instant now = context_.loop.now();
        visit_until_ = now + std::max(least_time_for_visits, 2 * (now - began));
        next_suspect();
      });
}

void Collector::update_stock() {
  offload_for(
      context_.loop,
      [this, earlier = inventory_] {
        return update_inventory(*earlier, context_.key_value, context_.settings);
      },
      [this](Result<Inventory> found) {
        if (!found || found->last_change != inventory_->last_change)
          return once_proven(&Collector::take_stock);
        inventory_ = std::make_shared<const Inventory>(std::move(*found));
        visits_.begin_round(*inventory_);
        visit_until_ = context_.loop.now() + least_time_for_visits;
        visits_.are_over() ? report_and_forget() : once_proven(&Collector::next_suspect);
      });
}

void Collector::next_suspect() {
  is_round_due_ = has_clock_moved_ && context_.loop.now() > visit_until_;
  const auto suspect = is_round_due_ ? std::nullopt : visits_.next();
  if (!suspect) return report_and_forget();
  const auto [first, last] = below(unconfirmed_, suspect->folder());
  unconfirmed_.erase(first, last);
  offload_for(
      context_.loop,
      [this, inventory = inventory_, suspect] {
        return examine(*suspect, *inventory, context_.key_value, context_.store, context_.settings);
      },
      [this, suspect](Result<Finding> found) {
        if (!found) return skip_suspect(found.error());
        visits_.settle(*suspect, found->due_clock_ms);
        remove_if_confirmed(std::move(found->dead_folders));
      });
}

void Collector::remove_if_confirmed(std::vector<std::string> dead_folders) {
  // Whoever removes them, their users' quotas and the other nodes' reports wait for a listing.
  if (!dead_folders.empty()) changed_ = context_.loop.now();
  std::vector<std::string> confirmed;
  for (std::string& folder : dead_folders) {
    if (context_.settings.control_nodes == 1 || inventory_->reported_by_others.contains(folder)) {
      confirmed.push_back(std::move(folder));
    } else if (unconfirmed_.size() < most_folders_in_a_report) {
      unconfirmed_.insert(std::move(folder));
    }
  }
  if (confirmed.empty()) return remove({});
  offload_for(
      context_.loop,
      [this, generation = generation_, confirmed, may_be_full = may_be_full_,
       clock_ms = inventory_->clock_ms] {
        return announce_removal(context_, generation, confirmed, may_be_full, clock_ms);
      },
      [this](Result<std::vector<std::string>> keys) {
        keys ? remove(std::move(*keys)) : skip_suspect(keys.error());
      });
}

void Collector::remove(std::vector<std::string> keys) {
  if (keys.empty()) {
    return context_.loop.after(pause_between_suspects * context_.settings.control_nodes,
                               [this] { next_suspect(); });
  }
  const auto first = keys.end() - static_cast<ptrdiff_t>(std::min(keys.size(), removals_per_step));
  std::vector<std::string> step(first, keys.end());
  keys.erase(first, keys.end());
  offload_for(
      context_.loop,
      [this, generation = generation_, step = std::move(step)] {
        return remove_all(context_, generation, step);
      },
      [this, keys = std::make_shared<std::vector<std::string>>(std::move(keys))](
          const Result<>& removed) {
        removed ? remove(std::move(*keys)) : skip_suspect(removed.error());
      });
}

// If the store or the ledger does not answer, the other suspects would fare no better. A store that
// refuses only this one's objects gives the same error, so we ask it something else.
void Collector::skip_suspect(const Error& error) {
  warn(error);
  if (error.problem != Problem::unavailable) return next_suspect();
  offload_for(
      context_.loop,
      [this, generation = generation_]() -> Result<> {
        TRY(context_.proof().check_ownership(generation));
        TRY(read_clock(context_.key_value));
        return {};
      },
      [this](const Result<>& answers) { answers ? next_suspect() : report_and_forget(); });
}

void Collector::report_and_forget() {
  const ControlSettings& settings = context_.settings;
  slice_.round = inventory_->clock_ms / (settings.clock_step() / 1ms);
  const Duration expiry = std::max(settings.job_expiry, settings.result_expiry);
  offload_for(
      context_.loop,
      [&ledger = context_.key_value, inventory = inventory_, slice = slice_,
       report = GarbageRecord{settings.node_name, unconfirmed_}, expiry]() -> Result<int> {
        TRY(publish(ledger, *inventory, report));
        TRY(forget_old_tombstones(ledger, *inventory));
        TRY(forget_old_receipts(ledger, *inventory, expiry));
        return forget_old_jobs(ledger, *inventory, slice, expiry);
      },
      [this](const Result<int>& digits) {
        if (!digits) warn(digits.error());
        slice_.digits = digits.value_or(slice_.digits);
        collecting_ = false;
      });
}

}  // namespace patchcensus
