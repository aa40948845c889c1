#include "control/check/store_check.h"

#include "base/in_parallel.h"
#include "store/cluster_store.h"
#include "store/s3_store.h"

namespace patchcensus {
namespace {

constexpr size_t most_objects_in_a_batch = 1024;

// Readers turn the store's answers into sentences. This keeps the answer itself.
class ObservedStore final : public Store {
 public:
  explicit ObservedStore(Store& store) : store_(store) {}

  Result<std::string> get(const std::string& key) override { return note(key, store_.get(key)); }
  Result<std::string> get_range(const std::string& key, uint64_t offset,
                                uint64_t size_bytes) override {
    return note(key, store_.get_range(key, offset, size_bytes));
  }
  Result<std::vector<ObjectInfo>> list(const std::string& folder) override {
    return store_.list(folder);
  }
  Result<std::vector<std::string>> list_folders(const std::string& folder) override {
    return store_.list_folders(folder);
  }
  Result<> put(const std::string& /*key*/, std::string_view /*bytes*/) override { return refuse(); }
  Result<> remove(const std::string& /*key*/) override { return refuse(); }

  uint64_t bytes = 0;
  std::optional<std::pair<std::string, Problem>> last_failure;  // Unless a later read succeeded.

 private:
  static Result<> refuse() { return fail(Problem::failed, "A check of the store only reads."); }

  Result<std::string> note(const std::string& key, Result<std::string> outcome) {
    last_failure.reset();
    if (outcome) bytes += outcome->size();
    if (!outcome) last_failure = {key, outcome.error().problem};
    return outcome;
  }

  Store& store_;
};

struct Reading {
  std::vector<Need> named;
  uint64_t bytes = 0;
  std::optional<Loss> loss;
};

// A bucket that does not answer for one object may only be busy, so that is an error and no loss.
Result<Reading> read_one(Store& store, const Need& need) {
  ObservedStore observed(store);
  auto named = need.verify(observed);
  if (named) return Reading{std::move(*named), observed.bytes};
  const Error& error = named.error();
  if (error.problem == Problem::unavailable && store.is_remote()) return fail(error);
  const auto [key, problem] = observed.last_failure.value_or(std::pair(need.key, error.problem));
  Loss loss{Flaw::damaged, key, need.purpose->name};
  if (says_object_is_archived(error)) {
    loss.flaw = Flaw::archived;
  } else if (problem == Problem::not_found) {
    loss.flaw = Flaw::missing;
  } else if (problem == Problem::unavailable || problem == Problem::denied) {
    loss.flaw = Flaw::unreadable;
    loss.cause = error.message;
  }
  return Reading{.bytes = observed.bytes, .loss = loss};
}

// A store that takes one write at a time is not made for threads.
size_t threads_for(const Store& store) {
  return store.puts_at_once() == 1 ? 1 : 2 * store.puts_at_once();
}

}  // namespace

Result<> StoreCheck::step(KeyValue& ledger, Store& store, const Limits& limits) {
  size_t objects_left = limits.objects;
  TRY(note_acceptances(ledger));
  TRY(read_losses_again(ledger, store, limits, objects_left));
  const size_t losses_before = lost_.size();
  // Something is done even if time is up, or one slow object would hold the check up for good.
  for (bool is_first = true; objects_left > 0 && !has_tried_all(); is_first = false) {
    if (!is_first && limits.is_time_up()) break;
    if (unread_.empty()) TRY(find_more(ledger));
    const size_t count = std::min({unread_.size(), objects_left, most_objects_in_a_batch});
    const auto after = [&](size_t n) { return unread_.begin() + static_cast<ptrdiff_t>(n); };
    TRY_ASSIGN(const size_t done, read(ledger, store, limits, {after(0), after(count)}));
    unread_.erase(after(0), after(done));
    objects_left -= done;
    const auto gone = std::exchange(unneeded_, {});
    if (!gone.empty())
      std::erase_if(unread_, [&](const Need& need) { return gone.contains(need.purpose->folder); });
  }
  auto outcome =
      has_tried_all() ? read_those_put_off(ledger, store, limits, objects_left) : Result<>();
  if (lost_.size() != losses_before) TRY(note_acceptances(ledger));
  return outcome;
}

Result<> StoreCheck::read_those_put_off(KeyValue& ledger, Store& store, const Limits& limits,
                                        size_t most) {
  const size_t before = put_off_.size();
  const size_t count = std::min({before, most, most_objects_in_a_batch});
  if (count == 0) return {};
  const auto after = [&](size_t n) { return put_off_.begin() + static_cast<ptrdiff_t>(n); };
  TRY_ASSIGN(const size_t done, read(ledger, store, limits, {after(0), after(count)}));
  put_off_.erase(after(0), after(done));
  return put_off_.size() < before ? Result<>() : fail(last_failure_);
}

Result<> StoreCheck::begin_again(KeyValue& ledger) {
  std::vector<Need> lost;
  for (const auto& [key, each] : lost_) lost.push_back(each.need);
  TRY(forget_unneeded(ledger, lost));
  stage_ = Stage::live;
  next_page_.clear();
  unread_.clear();
  put_off_.clear();
  return {};
}

std::vector<const StoreCheck::Lost*> StoreCheck::worst_first(bool are_accepted) const {
  std::vector<const Lost*> found;
  for (const auto& [key, each] : lost_) {
    if (each.is_accepted == are_accepted) found.push_back(&each);
  }
  std::ranges::stable_sort(found, {}, [](const Lost* each) { return each->loss.flaw; });
  return found;
}

std::vector<Loss> StoreCheck::losses(bool are_accepted) const {
  std::vector<Loss> found;
  for (const Lost* each : worst_first(are_accepted)) found.push_back(each->loss);
  return found;
}

Result<> StoreCheck::note_acceptances(KeyValue& ledger) {
  if (lost_.empty()) return {};
  TRY_ASSIGN(const auto accepted, accepted_losses(ledger, place_));
  for (auto& [key, each] : lost_) each.is_accepted = accepted.contains(each.loss.id());
  return {};
}

Result<> StoreCheck::forget_unneeded(KeyValue& ledger, const std::vector<Need>& lost) {
  TRY_ASSIGN(const auto needed, still_needed(ledger, lost));
  for (const Need& need : lost) {
    if (!needed.contains(need.purpose->folder)) lost_.erase(need.key);
  }
  return {};
}

// The batches double, so a lasting loss costs one read in each step, and many mended ones go fast.
Result<> StoreCheck::read_losses_again(KeyValue& ledger, Store& store, const Limits& limits,
                                       size_t& objects_left) {
  for (size_t count = 1; objects_left > 1; count = std::min(2 * count, most_objects_in_a_batch)) {
    std::vector<Need> needs;
    for (const Lost* each : worst_first(/*are_accepted=*/false)) {
      if (needs.size() < std::min(count, objects_left - 1)) needs.push_back(each->need);
    }
    TRY_ASSIGN(const size_t done, read(ledger, store, limits, needs));
    objects_left -= done;
    const auto is_lost = [&](const Need& need) { return lost_.contains(need.key); };
    if (needs.empty() || std::ranges::any_of(needs, is_lost) || limits.is_time_up()) break;
  }
  return {};
}

// Live records come first, so a job that ends meanwhile is not overlooked for having been neither.
Result<> StoreCheck::find_more(KeyValue& ledger) {
  if (stage_ == Stage::live) {
    TRY_ASSIGN(const auto needs, live_needs(ledger));
    unread_.assign(needs.begin(), needs.end());
    stage_ = Stage::results;
    return {};
  }
  TRY_ASSIGN(const ResultNeeds page, result_needs(ledger, next_page_));
  unread_.assign(page.needs.begin(), page.needs.end());
  next_page_ = page.next_page;
  if (next_page_.empty()) stage_ = Stage::over;
  return {};
}

Result<size_t> StoreCheck::read(KeyValue& ledger, Store& store, const Limits& limits,
                                const std::vector<Need>& needs) {
  std::vector<std::optional<Result<Reading>>> readings(needs.size());
  std::atomic<bool> has_failed = false;
  in_parallel(limits.uses_threads ? threads_for(store) : 1, needs.size(), [&](const auto& next) {
    while (const auto i = next()) {
      if (!readings[*i].emplace(read_one(store, needs[*i]))) has_failed = true;
      if (has_failed || limits.is_time_up()) break;
    }
  });
  readings.erase(std::ranges::find_if(readings, [](auto& each) { return !each; }), readings.end());
  std::vector<Need> lost;
  for (size_t i = 0; i < readings.size(); ++i) {
    if (!*readings[i] || (*readings[i])->loss) lost.push_back(needs[i]);
  }
  if (!lost.empty()) TRY(check_has_an_identity(store));  // Or else all of the store is away.
  TRY_ASSIGN(const auto needed, still_needed(ledger, lost));
  for (size_t i = 0; i < readings.size(); ++i) {
    if (!*readings[i]) {
      last_failure_ = readings[i]->error();
      if (needed.contains(needs[i].purpose->folder) && !lost_.contains(needs[i].key))
        put_off_.push_back(needs[i]);
      continue;
    }
    Reading& reading = **readings[i];
    ++objects_read_;
    bytes_read_ += reading.bytes;
    std::ranges::move(reading.named, std::back_inserter(unread_));
    const auto earlier = lost_.extract(needs[i].key);
    if (!reading.loss) continue;
    if (!needed.contains(needs[i].purpose->folder)) {
      unneeded_.insert(needs[i].purpose->folder);
      continue;
    }
    const bool is_accepted =
        earlier && earlier.mapped().is_accepted && earlier.mapped().loss.id() == reading.loss->id();
    lost_[needs[i].key] = {needs[i], std::move(*reading.loss), is_accepted};
  }
  return readings.size();
}

}  // namespace patchcensus
